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
_steady_clock = _native("agent.steady_clock")
_table = _native("agent.table")
_new_handle = _native("agent.new_handle")
_enter = _native("agent.enclose")
_reached = _native("agent.instances_reached")
_uses_ahead = _native("agent.uses_ahead")
_start_server = _native("agent.serve")

_BACKOFF_FIRST_SECONDS = 0.02
_BACKOFF_LONGEST_SECONDS = 2.0
# The library's context managers that change module state only for the length of a block.
_SCOPED = (("_thread", "lock"), ("_thread", "RLock"), ("warnings", "catch_warnings"), ("decimal", "_ContextManager"),
           ("contextlib", "redirect_stdout"), ("contextlib", "redirect_stderr"), ("_contextvars", "_Running"),
           ("threading", "Condition"), ("threading", "Semaphore"), ("threading", "BoundedSemaphore"))


def random():
    return (int.from_bytes(randbytes(7), "big") >> 3) / 9007199254740992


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
        _keep_trying(place, timeout, verdict)


def _keep_trying(place, timeout, verdict):
    # The clock stands still during a step, and the step that called `travel` may have been long.
    deadline = None if timeout is None else _steady_clock() + timeout
    backoff = _BACKOFF_FIRST_SECONDS
    while verdict is not True:
        if verdict != "full" or (deadline is not None and _steady_clock() >= deadline):
            raise Refused(Refusal(place, verdict))
        # The jitter keeps agents that were refused together from coming back together.
        pause = backoff * (0.5 + random() / 2)
        sleep(pause if deadline is None else max(0, min(pause, deadline - _steady_clock())))
        backoff = min(2 * backoff, _BACKOFF_LONGEST_SECONDS)
        verdict = _go(place)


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

    # If the agent hopped away with a seeded generator, the id of its caller's handle and what `_random` then noted.
    _loan = None

    def __class_getitem__(cls, result):
        return _generic_alias(cls, result)

    def join(self):
        if self._token == _native("agent.me")():
            raise Deadlock("an agent cannot wait for its own end")
        result = _native("agent.join")(self._token)
        try:
            kind = _class_of(result)
        except Moved:
            return result
        if kind is tuple and len(result) == 3 and result[0] is _EXHAUSTED:
            self._correct_guesses(result[2])
            raise AgentFailed(result[1])
        if kind is not _Parting:
            return result
        self._correct_guesses(result)
        return result.value

    def _correct_guesses(self, parting):
        if self._loan and self._loan[0] == id(self) and parting.generator:
            _modules["_random"].after_join(*self._loan[1], parting.generator)
            object.__setattr__(self, "_loan", None)
        if "_contextvars" in _modules:
            _modules["_contextvars"].after_join(self._token, parting.settings)
        for name, count in parting.assignments.items():
            traveller, stream, at_hop, since = _stream_doubts.get(name, (None,) * 4)
            if traveller == self._token:
                del _stream_doubts[name]
                if at_hop == count and since == _assignments()[name]:
                    setattr(_modules["sys"], name, stream)


class _Parting:
    """An inner agent's result, with the state in which it left what its caller had to guess at its hop."""

    def __init__(self, value, settings, generator, assignments):
        self.value, self.settings, self.generator, self.assignments = value, settings, generator, assignments


# For each stream that was put back: the traveller, its stream, and the counts of assignments at the hop and just after it.
_stream_doubts = {}


def _assignments():
    """How often `sys.stdout` and `sys.stderr` have been assigned, if either ever was."""
    system = _modules.get("sys")
    if system and (system._stdout_assignments or system._stderr_assignments):
        return {"stdout": system._stdout_assignments, "stderr": system._stderr_assignments}
    return {}


def _parting(value):
    variables, generator = _modules.get("_contextvars"), "_random" in _modules and _modules["_random"].shared_state()
    settings = variables.value_ids() if variables else {}
    context, decimals = _decimal_settings()
    if settings and context:
        settings[id(context)] = settings["current"] = decimals
    assignments = _assignments()
    return _Parting(value, settings, generator, assignments) if settings or generator or assignments else value


def me():
    return Handle(_native("agent.me")())


def agent(f, /, *args):
    _name_before_fork()
    surroundings = _surroundings()
    token = _new_handle()
    unfinished = _enter(token, f, args)
    handle = Handle(token)
    if unfinished is not token:
        _take_back(handle, unfinished, *surroundings)
    return handle


def _surroundings():
    variables, system = _modules.get("_contextvars"), _modules.get("sys")
    return variables and variables.snapshot(), system and (system.stdout, system.stderr), _decimal_settings(), _locks()


def _locks():
    return _modules["_thread"]._held.copy() if "_thread" in _modules else {}


def _decimal_settings():
    """The decimal context if there is one yet, and the settings that it has or will have, in the order of `SETTINGS`."""
    module = _modules.get("_pydecimal")
    context = module and module._current_context_var.get(None)
    source = context or module and module.DefaultContext
    return context, _modules["_contextvars"].settings_of(source) if source else ()


def _take_back(handle, unfinished, variables, streams, decimals, locks):
    """An agent that has hopped away undoes its temporary changes at another place. Its caller must not be left with them."""
    blocks, exits, assignments = unfinished.copy(), [], _assignments()
    while blocks:
        _list_exits(blocks.pop(0)[2], blocks, exits)
    for method in reversed(exits):
        if _kind_of(method) in _SCOPED and method.__func__ is type(method.__self__).__exit__:
            method(None, None, None)
    for module, names in _native("agent.imports_ahead")(unfinished[0][1]):
        _give_up_import(module, names)

    def may_use(name, owner=None, outside=None):
        ahead = [position for _, positions, _, _, _ in unfinished for position in positions]
        ahead += _reached(unfinished, type(agent), False) + _reached(unfinished, type(me().join), False)
        return _is_among(owner, _uses_ahead(ahead, name, outside))

    def holds_setter(name):
        """Whether a call such as `setattr(owner, name, old)` may be stored, as in an `ExitStack` or a `partial`."""
        return (any([it.__name__ in ("setattr", "__setattr__") for it in _reached(unfinished, type(setattr), True)])
                and name in [it for it in _reached(unfinished, str, True) if type(it) is str])

    for lock in _locks():
        if lock not in locks and lock.locked() and (may_use("release", lock) or may_use("__exit__", lock)):
            lock.release()
    if "_random" in _modules and (loan := _modules["_random"].after_departure(unfinished[0][1], unfinished[0][4], may_use)):
        object.__setattr__(handle, "_loan", (id(handle), loan))
    if variables and variables[0]._sets != variables[2]:
        _take_back_variables(handle, unfinished, may_use, *variables)
    (earlier, settings), (context, changed) = decimals, _decimal_settings()
    if context and (earlier is None or earlier is context):
        # An assignment in a `localcontext` block is to another context. The blocks that can be told apart are left out.
        block = None if ("decimal", "_ContextManager") in [_kind_of(it) for it in exits] else "localcontext"

        def may_use_outside(name):
            return may_use(name, None, block)

        for name, value, at_hop in zip(_modules["_contextvars"].SETTINGS, settings, changed):
            if at_hop != value:
                may_set = (may_use_outside(name + "=") or may_use_outside(name) and (name == "traps" or may_use_outside("setattr"))
                           or holds_setter(name) or name == "traps" and may_use_outside("clear_traps") or may_use_outside("setcontext"))
                if may_set and not may_use_outside("localcontext"):
                    _modules["_contextvars"].change_setting(context, name, value)
                _modules["_contextvars"].Doubt(handle._token, context, name, at_hop)
    for name, stream in zip(("stdout", "stderr"), streams or ()):
        if (at_hop := getattr(_modules["sys"], name)) is not stream and (
                may_use(name + "=") or may_use("setattr") or any([it._old_targets for it in _held(unfinished, "contextlib", f"redirect_{name}")])
                or _held(unfinished, "unittest.mock", "_patch") or holds_setter(name)):
            setattr(_modules["sys"], name, stream)
            _stream_doubts[name] = handle._token, at_hop, assignments.get(name), _assignments()[name]


def _is_among(owner, uses):
    return any([owner is None or it is None or it is owner for it in uses])


def _held(unfinished, module, name):
    """The instances of one of the library's classes that the traveller could use."""
    return _reached(unfinished, getattr(_modules[module], name), True) if module in _modules else []


def _kind_of(method):
    try:
        return type(method.__self__).__module__, type(method.__self__).__name__
    except Moved:
        return None


def _list_exits(methods, generators, exits):
    """Adds the methods to `exits`, the outermost first, with the blocks that `contextlib` holds open in place of its own."""
    for method in methods:
        kind = _kind_of(method)
        if kind == ("contextlib", "_GeneratorContextManager"):
            for at in [at for at, each in enumerate(generators) if each[0] is method.__self__.gen]:
                _list_exits(generators.pop(at)[2], generators, exits)
        elif kind == ("contextlib", "ExitStack") and method.__func__ is type(method.__self__).__exit__:
            _list_exits([it for _, it in method.__self__._exit_callbacks if type(it) is type(method)], generators, exits)
        else:
            exits.append(method)


def _take_back_variables(handle, unfinished, may_use, context, before, sets_before):
    """A context variable goes back if the traveller holds a token for that, or if it may still set the variable."""
    at_hop = context._values.copy()
    tokens = [it for it in _held(unfinished, "_contextvars", "Token") if it._context is context and it._sets >= sets_before]
    resets = tokens and _uses_ahead(None, "reset")
    tokens = [token for token in tokens if _is_among(token.var, resets)]
    for token in sorted(tokens, key=lambda token: -token._sets):
        context._put(token.var, token.old_value)
    for variable, value in list(context._values.items()):
        earlier = before.get(variable, _modules["_contextvars"].Token.MISSING)
        if value is earlier or any([token.var is variable for token in tokens]):
            continue
        if variable.name != "decimal_context":
            is_temporary = may_use("set", variable)
        else:
            is_temporary = may_use("setcontext") or any([it.new_context is value for it in _held(unfinished, "_pydecimal", "_ContextManager")])
        if is_temporary:
            context._put(variable, earlier)
    for variable, value in at_hop.items():
        if context._values.get(variable, context) is not value:
            _modules["_contextvars"].Doubt(handle._token, context, variable, value)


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

    def __init__(self, place, name):
        if not isinstance(name, str):
            raise TypeError("the name of a resource is a str")
        self._place = place
        self._name = name

    def get(self, key, default=None):
        value = _table(self._place, self._name, "get", key)
        return default if value is _EXHAUSTED else value

    def put(self, key, value):
        _table(self._place, self._name, "put", key, value)

    def add(self, key, n):
        if not isinstance(n, (int, float)):
            raise TypeError(f"only a number can be added, not '{type(n).__name__}'")
        return _table(self._place, self._name, "add", key, n + 0)

    def delete(self, key):
        _table(self._place, self._name, "delete", key)

    def scan(self, prefix="", after=None, limit=None):
        rows = _table(self._place, self._name, "scan", prefix, after, limit)
        return [(key, value) for key, value in rows]

    def __eq__(self, other):
        return type(other) is Table and (other._place, other._name) == (self._place, self._name)

    def __repr__(self):
        if self._place is None:
            return f"rebind({self._name!r})"
        return f"<resource {self._name!r} of {self._place}>"


def rebind(name):
    return Table(None, name)


def resource(name):
    _table(None, name, "check")
    return Table(here(), name)
