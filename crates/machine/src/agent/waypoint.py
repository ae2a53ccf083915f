"""What an agent can do beyond Python: move, make other agents, talk to them, and use tables."""

Moved = _native("Moved")
AgentFailed = _native("AgentFailed")
Cancelled = _native("Cancelled")
Deadlock = _native("Deadlock")
Gone = _native("Gone")
NoSuchResource = _native("NoSuchResource")

here = _native("waypoint.here")
places = _native("waypoint.places")
now = _native("waypoint.now")
sleep = _native("waypoint.sleep")
randbytes = _native("waypoint.randbytes")
copy = _native("waypoint.copy")

_go = _native("agent.go")
_go_patiently = _native("agent.go_patiently")
_steady_clock = _native("agent.steady_clock")
_table = _native("agent.table")
_new_handle = _native("agent.new_handle")
_enter = _native("agent.enter")
_start_server = _native("agent.serve")

_PAGE_BYTES = 1 << 17
_PAGE_ROWS_MAX = 256
_ABSENT = object()
_BACKOFF_FIRST_SECONDS = 0.02
_BACKOFF_LONGEST_SECONDS = 2.0
_LEAD_MAX_SECONDS = 2.0


def random():
    return (int.from_bytes(randbytes(7), "big") >> 3) / 9007199254740992


def sleep_until(t):
    t = t.timestamp() if hasattr(t, "timestamp") else 0.0 + t
    _native("agent.sleep_until")(max(t, 0))
    # A place notes only the larger changes of its host's clock.
    while (left := t - now()) > 0:
        _native("agent.sleep_until")(t) if left > 1 else sleep(left)


# Moving


class Refusal:
    """What `go` returns, at the source, when the agent did not move."""

    def __init__(self, place, reason):
        self.place = place
        self.reason = reason
        self.permanent = reason != "full"

    def __bool__(self):
        return False

    def __repr__(self):
        return f"Refusal(place={self.place!r}, reason={self.reason!r})"


class Refused(Exception):
    """Raised by `travel` when it gives up."""

    def __init__(self, refusal):
        super().__init__(f"{refusal.place} refused the hop: {refusal.reason}")
        self.refusal = refusal
        self.place = refusal.place
        self.reason = refusal.reason
        self.permanent = refusal.permanent


def go(place):
    verdict = _go(place)
    return True if verdict is True else Refusal(place, verdict)


def travel(place, timeout=None):
    timeout = None if timeout is None else 0.0 + timeout
    verdict = _go(place)
    if verdict is not True:
        if timeout is None:
            _keep_trying(place, timeout, verdict)
        else:
            _try_for_all_of(place, timeout, verdict)


def _try_for_all_of(place, timeout, verdict):
    # Nothing calls this. An agent of release 0.3 may be held in it, and can take new code only if that has it unchanged.
    deadline = now() + timeout
    try:
        _keep_trying(place, timeout, verdict)
    except Refused as refused:
        if not refused.permanent and 0 < (left := deadline - now()) <= min(timeout, _LEAD_MAX_SECONDS):
            sleep(left)
        raise


def _try_for_all_of(place: str, timeout: float, verdict: str) -> None:  # noqa: F811
    deadline = now() + timeout
    try:
        return _keep_trying(place, timeout, verdict)
    except Refused as refused:
        refusal = refused.refusal
    # While the agent's clock is ahead of its place's, it has not counted the time that the hops took.
    # This waits outside the `except`, because an exception that has crossed a wait cannot be held.
    if not refusal.permanent and 0 < (left := deadline - now()) <= min(timeout, _LEAD_MAX_SECONDS):
        sleep(left)
    raise Refused(refusal)


def _keep_trying(place, timeout, verdict):
    # The clock does not count the work of a step, and the step that called `travel` may have been long.
    deadline = None if timeout is None else _steady_clock() + timeout
    backoff = _BACKOFF_FIRST_SECONDS
    while verdict is not True:
        if verdict != "full" or (deadline is not None and _steady_clock() >= deadline):
            raise Refused(Refusal(place, verdict))
        # The jitter keeps agents that were refused together from coming back together.
        pause = backoff * (0.5 + random() / 2)
        sleep(pause if deadline is None else max(0, min(pause, deadline - _steady_clock())))
        backoff = min(2 * backoff, _BACKOFF_LONGEST_SECONDS)
        verdict = _go_patiently(place) if deadline is None else _go(place)


def move(v):
    return _native("agent.move")(v)


# Boundaries and messages


class _Token:
    """A name that the host gave. Two are equal when they name the same thing."""

    __hash_fields__ = ("_token",)

    def __init__(self, token):
        object.__setattr__(self, "_token", token)

    def __eq__(self, other):
        return type(other) is type(self) and other._token == self._token

    def __setattr__(self, name, value):
        raise AttributeError(f"a {type(self).__name__} has no attributes to set")

    def __repr__(self):
        return f"<{type(self).__name__} {self._token.hex()}>"


class Handle(_Token):
    """An agent, wherever it is."""

    def __class_getitem__(cls, result):
        return _generic_alias(cls, result)

    def cancel(self) -> None:
        _need_upgrade("`cancel()`")
        _native("agent.send")(self._token)

    def join(self, timeout=None):
        if self._token == _native("agent.me")():
            raise Deadlock("an agent cannot wait for its own end")
        if timeout is None:
            result = _native("agent.join")(self._token)
        else:
            _need_upgrade("`join(timeout=)`")
            if (result := _native("agent.join")(self._token, timeout)) is _EXHAUSTED:
                raise TimeoutError("the agent has not ended in time")
        if _has_class(result, tuple) and len(result) == 3 and result[0] is _EXHAUSTED:
            _collect_loans(self._token, result[2])
            raise AgentFailed(result[1])
        if not _has_class(result, _Parting):
            _collect_loans(self._token, _NOTHING_CHANGED)
            return result
        _collect_loans(self._token, result)
        return result.value


def me():
    return Handle(_native("agent.me")())


def agent(f, /, *args):
    _name_before_fork()
    call = _Call()
    token, book = _new_handle(), {None: call.note()}
    unfinished = _enter(token, f, args, book)
    del book[None]
    if unfinished is not token:
        _leave_blocks(unfinished)
        if loans := call.lend():
            book[token] = loans
    _begin_era()
    if book:
        _own_book().update(book)
    return Handle(token)


def spawn(f, /, *args):
    _name_before_fork()
    return Handle(_native("agent.spawn")((f, args)))


def send(handle, value):
    if type(handle) is not Handle:
        _native("agent.me")()
        raise TypeError(f"send() needs the handle of an agent, not '{type(handle).__name__}'")
    _native("agent.send")(handle._token, value)


def receive(timeout=None):
    message = _native("agent.receive")(timeout)
    if message is _EXHAUSTED:
        raise TimeoutError("no message came in time")
    return message


# References


class Reference(_Token):
    """An object that lives in a server. Only calls pass through."""

    def __getattr__(self, name):
        if name.startswith("__") and name.endswith("__"):
            raise AttributeError(f"a Reference passes on only method calls, not '{name}'")
        return lambda *args, **keywords: _call_server(self, name, args, keywords)

    def __getitem__(self, key):
        return _call_server(self, "__getitem__", (key,), {})

    def __setitem__(self, key, value):
        _call_server(self, "__setitem__", (key, value), {})

    def __delitem__(self, key):
        _call_server(self, "__delitem__", (key,), {})

    def __contains__(self, key):
        return _call_server(self, "__contains__", (key,), {})

    def __len__(self):
        return _call_server(self, "__len__", (), {})

    def __call__(self, /, *args, **keywords):
        return _call_server(self, "__call__", args, keywords)

    def __bool__(self):
        return True

    def __iter__(self):
        raise TypeError("a Reference is not iterable: call a method that returns its items")


def ref(v):
    _name_before_fork()
    return Reference(_start_server((_serve, (v,)), v))


def _call_server(reference, name, args, keywords):
    succeeded, value = _native("agent.call")(reference._token, (name, args, keywords))
    if not succeeded:
        raise value
    return value


def _serve(target):
    while True:
        try:
            _native("agent.reply")((True, _perform(target, *_native("agent.take_call")())))
        except BaseException as error:
            _native("agent.reply")((False, error))


def _perform(target, name, args, keywords):
    if name == "__contains__":
        return args[0] in target
    if name.startswith("__") and name.endswith("__") and not hasattr(target, name):
        raise TypeError(f"'{type(target).__name__}' object does not support {name}")
    return getattr(target, name)(*args, **keywords)


# Tables


class Table:
    """A durable, ordered table: a given place's, or with no place that of wherever the agent is."""

    __hash_fields__ = ("_place", "_name")
    _decimals = False

    def __init__(self, place, name):
        if not isinstance(name, str):
            raise TypeError("the name of a resource is a str")
        self._place = place
        self._name = name

    def get(self, key, default=None, params=None, headers=None, timeout=None, deadline=None):
        if deadline is not None:
            return _within(self, deadline).get(key, params or default, headers, timeout)
        try:
            value = _table(self._place, self._name, "get", key)
            return default if value is _EXHAUSTED else value
        except TypeError:
            if not _is_outside(self):
                raise
        return _http(self, "GET", key, params or default, headers, timeout)

    def put(self, key, value=_ABSENT, json=None, data=None, params=None, headers=None, timeout=None, deadline=None):
        if deadline is not None:
            return _within(self, deadline).put(key, data if value is _ABSENT else value, json, params, headers, timeout)
        if value is _ABSENT:
            return _http(self, "PUT", key, params, headers, timeout, json, data)
        _table(self._place, self._name, "put", key, value)

    def post(self, path, data=None, json=None, params=None, headers=None, timeout=None, deadline=None):
        self = _within(self, deadline)
        return _http(self, "POST", path, params, headers, timeout, json, data)

    def patch(self, path, data=None, json=None, params=None, headers=None, timeout=None, deadline=None):
        self = _within(self, deadline)
        return _http(self, "PATCH", path, params, headers, timeout, json, data)

    def add(self, key, n):
        if not isinstance(n, (int, float)):
            raise TypeError(f"only a number can be added, not '{type(n).__name__}'")
        return _table(self._place, self._name, "add", key, n + 0)

    def delete(self, key, json=None, data=None, params=None, headers=None, timeout=None, deadline=None):
        if deadline is not None:
            return _within(self, deadline).delete(key, json, data, params, headers, timeout)
        try:
            return _table(self._place, self._name, "delete", key)
        except TypeError:
            if not _is_outside(self):
                raise
        return _http(self, "DELETE", key, params, headers, timeout, json, data)

    def scan(self, prefix="", after=None, limit=None):
        return _table(self._place, self._name, "scan", prefix, after, limit)

    def items(self, prefix="", after=None):
        try:
            place = self._place or here()
        except RuntimeError:
            # A top level runs at no place, so the table is that of where the loop begins.
            place = None
        return self._items(place, prefix, after)

    def _items(self, place, prefix, after):
        """Reads a page of rows ahead, and drops the rest of it as soon as the table may have changed: see `pages.rs`."""
        name, place, limit, token = self._name, place or here(), 1, None
        origin = type(self)(place, name)
        while True:
            if (others := _ask_of_page(name, "other_pages", token)) is False:
                # A node of version 13 cannot tell whether a page is current.
                for _ in range(_PAGE_ROWS_MAX):
                    if not (rows := (self if here() == place else origin).scan(prefix, after, 1)):
                        return
                    after = rows[0][0]
                    yield rows.pop()
                continue
            is_here = here() == place
            rows = (self if is_here else origin)._page(prefix, after, limit)
            # No other page has this token, even if the loop is sent to another agent.
            token = hash((_native("agent.me")(), id(object()))) if rows and (self._place or not is_here) else None
            _ask_of_page(name, "watch_page", rows, token, is_here, others)
            if not rows:
                return
            # The next page has about as many bytes as a page should, if its rows are like these.
            count, last, others = len(rows), rows[-1][0], None
            limit = min(_PAGE_ROWS_MAX, 1 + count * _PAGE_BYTES // _native("agent.size")(rows))
            rows.reverse()
            while True:
                after = rows[-1][0]
                yield rows.pop()
                # A call of `_ask_of_page` for each row would cost too much fuel.
                try:
                    if not (rows and _table(None, name, "check_page", rows, token, after, last)):
                        break
                except TypeError:
                    break
            limit = min(limit, 2 * (count - len(rows)))
            del rows

    def _page(self, prefix, after, limit):
        if self._decimals:
            _need_decimal()
        return _table(self._place, self._name, "page", prefix, after, limit)

    def query(self, sql, /, *params, deadline=None):
        import _waypoint_sql

        self = _within(self, deadline)
        return _waypoint_sql.perform(self, sql, params, True)

    def execute(self, sql, /, *params, deadline=None):
        import _waypoint_sql

        self = _within(self, deadline)
        return _waypoint_sql.perform(self, sql, params, False)

    def transaction(self, isolation="serializable", deadline=None):
        import _waypoint_sql

        if deadline is not None:
            return _waypoint_sql.TimedTransaction(self, isolation, _within(self, deadline))
        return _waypoint_sql.Transaction(self, isolation)

    def __eq__(self, other):
        return type(other) is type(self) and (other._place, other._name) == (self._place, self._name)

    def __repr__(self):
        if self._place is None:
            return f"rebind({self._name!r}{', decimals=True' if type(self) is _DecimalTable else ''})"
        return f"<resource {self._name!r} of {self._place}>"


class _DecimalTable(Table):
    """Its numbers with a fraction or an exponent are instances of `Decimal`."""

    _decimals = True

    def __init__(self, place, name):
        super().__init__(place, name)
        _import("decimal")

    def get(self, key, default=None, params=None, headers=None, timeout=None, deadline=None):
        _need_decimal()
        if deadline is not None:
            return Table.get(self, key, default, params, headers, timeout, deadline)
        return Table.get(self, key, default, params, headers, timeout)

    def put(self, key, value=_ABSENT, json=None, data=None, params=None, headers=None, timeout=None, deadline=None):
        if deadline is not None:
            return Table.put(self, key, value, json, data, params, headers, timeout, deadline)
        if value is _ABSENT:
            return _http(self, "PUT", key, params, headers, timeout, json, data)
        if _table(self._place, self._name, "put_decimals", key, value) is NotImplemented:
            super().put(key, _json_data(value, _decimal_as_number))

    def add(self, key, n):
        _need_decimal()
        if not isinstance(amount := _decimal_as_number(n), (int, float)):
            raise TypeError(f"only a number can be added, not '{type(n).__name__}'")
        return _table(self._place, self._name, "add_exactly", key, int(amount) if isinstance(amount, int) else amount)

    def scan(self, prefix="", after=None, limit=None):
        _need_decimal()
        return Table.scan(self, prefix, after, limit)


def _ask_of_page(name, *question):
    try:
        return _table(None, name, *question)
    except TypeError:
        # A node of version 13 has no pages.
        return False


def _need_upgrade(feature: str) -> None:
    """Stops the agent unless the cluster has format 15."""
    try:
        return _table(None, feature, "needs_upgrade")
    except TypeError:
        # A node of format 14 does not know the question.
        pass
    _unsupported(f"{feature} before `waypoint upgrade finalize`")


def _need_decimal():
    """The machine makes decimals for the methods of this class. The table may have come in a message."""
    if "decimal" not in _modules:
        _import("decimal")


def rebind(name, decimals=False):
    return (_DecimalTable if decimals else Table)(None, name)


def resource(name, decimals=False, at=None):
    if at is not None:
        return _Elsewhere(at, name, decimals)
    if _is_outside(Table(None, name)):
        return _Outside(here(), name, decimals)
    _table(None, name, "check")
    return (_DecimalTable if decimals else Table)(here(), name)
