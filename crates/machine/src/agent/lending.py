

# Lending. This is the second half of the module `waypoint`.
#
# `agent(f)` shares its caller's module state until it hops. The caller then goes on, and cannot know whether `f` will undo
# what it has changed. So each such *setting* (a context variable, a stream, or the seeded `random`) leaves with `f`, as do a
# changed decimal context and a lock. The caller has a `_Lent` in its place, and using that is `Unsupported`. `f` ends with a
# `_Parting`, from which `join` settles each loan. It also brings back what `f` first changed after its hop: see `returning.py`.
#
# The loans are listed in a *book*, a dict by traveller in the frame of the lender's boundary. In the module state, every
# later traveller would carry them all. Under `None`, a book has the note that tells an inner agent what it started with.

_books = _native("agent.books")
_own_book = _native("agent.own_book")

_UNSET = _Lent.UNSET
_STREAMS = "stdout", "stderr"
_DECIMAL_SLOTS = "prec", "rounding", "Emin", "Emax", "capitals", "clamp", "traps", "flags"
# The library's context managers that change module state only for the length of a block.
_SCOPED = (("_thread", "lock"), ("_thread", "RLock"), ("warnings", "catch_warnings"), ("decimal", "_ContextManager"),
           ("contextlib", "redirect_stdout"), ("contextlib", "redirect_stderr"), ("_contextvars", "_Running"),
           ("threading", "Condition"), ("threading", "Semaphore"), ("threading", "BoundedSemaphore"))


class _Call:
    """The state in which an inner agent is called."""

    def __init__(self):
        self.era, self.variables = _begin_era(), _current_variables()
        self.settings = _settings(self.variables)
        context = _repaid(self.settings.get(_decimal_variable()))
        self.decimal_context = None if _has_class(context, _Lent) else context
        self.decimals = _decimals_of(self.decimal_context)
        self.locks = {lock: _count_of(lock) for lock in _busy_locks()}

    def note(self):
        """It names the settings' values by their ids, so that the traveller need not carry them."""
        first_ids = {id(key): _id_of(value) for key, value in self.settings.items()}
        locks = {id(lock): count for lock, (count, _) in self.locks.items()}
        return self.variables, self.decimal_context, first_ids, (self.era, _id_of(self.variables), _native("agent.handles")(), self.decimals, locks)

    def lend(self):
        """Lends what the agent, which has hopped, has changed since. Returns the loans."""
        variables = _current_variables() if self.variables is None else self.variables
        at_hop, loans = _settings(variables), []
        # Any arithmetic may change the flags, which are last.
        if has_other_decimals := _decimals_of(self.decimal_context)[:-1] != self.decimals[:-1]:
            loans.append(_DecimalLoan(self.decimal_context))
        for key in self.settings | at_hop:
            earlier, value = self.settings.get(key, _UNSET), at_hop.get(key, _UNSET)
            has_left = value is not earlier or key == "random"
            if key is _decimal_variable():
                has_left = has_other_decimals or has_left and not (earlier is _UNSET and _is_default_context(value))
            if has_left:
                loans.append(_SettingLoan(variables, key, earlier, value))
            elif key in _STREAMS and not _has_class(value, _Lent) and (key == "stdout" or value is not at_hop.get("stdout")):
                loans.append(_SharedStream(value))
        for lock in self.locks | dict.fromkeys(_busy_locks()):
            if (earlier := self.locks.get(lock, (0, 0))) != _count_of(lock):
                loans.append(_LockLoan(lock, earlier[0]))
        if (generator := _shared_generator()) and generator._is_by_chance__:
            _put_setting(variables, "random", _UNSET)
        return loans


class _Parting:
    """A traveller's result, with the state in which it left all that may have been lent to it."""

    def __init__(self, value, settings, decimals, locks, streams=(), assigned=(), start=None):
        self.value, self.settings, self.decimals, self.locks = value, settings, decimals, locks
        self.streams, self.assigned, self.start = streams, assigned, start


_NOTHING_CHANGED = _Parting(None, {}, (), {})


def _parting(book, value):
    """Wraps an inner agent's result, unless it has never hopped or has nothing to tell."""
    if len(_books()) > 1:
        return value
    variables, decimal_context, first_ids, (era, variables_id, callers, first_decimals, first_locks) = book[None]
    variables = _current_variables() if variables is None else variables
    current = _settings(variables)
    last = dict.fromkeys(first_ids, _UNSET) | {id(key): it for key, it in current.items()}
    settings = {key: (_fingerprint(it), it) for key, it in last.items() if _id_of(it) != first_ids.get(key)}
    locks = {id(lock): _count_of(lock) for lock in _busy_locks()}
    streams = {_id_of(current[name]): _state_of_stream(current[name]) for name in _STREAMS if name in current and id(name) not in settings}
    stamps = {} if variables is None else variables._stamps
    assigned = {key: current.get(key, _UNSET) for key, stamp in stamps.items() if stamp >= era}
    assigned |= {key: current.get(key, _UNSET) for key in (*_STREAMS, "random") if id(key) in settings}
    if not (settings or assigned or decimal_context or locks or first_locks or streams):
        return value
    start = _Start(era, callers, variables_id, first_ids, _id_of(decimal_context), first_decimals, first_locks)
    return _Parting(value, settings, _decimals_of(decimal_context), locks, streams, [list(it) for it in assigned.items()], start)


def _collect_loans(traveller, parting):
    loans = [loan for book in _books() if book for loan in book.pop(traveller, ())]
    for loan in loans:
        loan.settle(parting)
    if parting.start and not set(parting.start.callers).isdisjoint(_native("agent.handles")()):
        _bring_back(parting, loans)


def _fingerprint(value):
    return _id_of(value), _native("agent.digest")(value)


# Settings


class _SettingLoan:
    def __init__(self, variables, key, earlier, at_hop):
        self.variables, self.key, self.earlier, self.at_hop = variables, key, earlier, at_hop
        self.fingerprint, self.lent = _fingerprint(at_hop), _Lent()
        _put_setting(variables, key, self.lent)

    def settle(self, parting):
        if id(self.key) in parting.settings:
            fingerprint, copy = parting.settings[id(self.key)]
            self.lent.value = self.at_hop if fingerprint == self.fingerprint else copy
        else:
            self.lent.value = self.earlier
        # The lender may have set its own since, or have lent this one again.
        if _has_class(current := _settings(self.variables).get(self.key), _Lent):
            _put_setting(self.variables, self.key, _repaid(current))


def _current_variables():
    return _modules["_contextvars"]._current[0] if "_contextvars" in _modules else None


def _shared_generator():
    return getattr(_modules.get("random"), "_inst", None)


def _settings(variables):
    """Those that are set, by context variable or by name."""
    found = {} if variables is None else variables._values.copy()
    for name in _STREAMS if (system := _modules.get("sys")) else ():
        if (stream := _module_global(system, name)) is _EXHAUSTED:
            found[name] = _module_global(system, "_lent_" + name)
        elif stream is not _module_global(system, f"__{name}__"):
            found[name] = stream
    if (generator := _shared_generator()) and (generator._state__ or generator._lent__) and not generator._is_by_chance__:
        found["random"] = generator._lent__ or (generator._state__, generator.gauss_next)
    return found


def _put_setting(variables, key, value):
    """This is no assignment of the program's, so it leaves the stamps as they are."""
    _stamp_streams()
    stamp, lent = _stamps.get(key, 0), value if _has_class(value, _Lent) else None
    if key == "random":
        (generator := _shared_generator()).seed()
        generator._lent__ = lent
        if type(value) is tuple:
            generator._state__, generator.gauss_next = value
    elif key in _STREAMS:
        system = _modules["sys"]
        setattr(system, "_lent_" + key, lent)
        setattr(system, key, getattr(system, f"__{key}__") if value is _UNSET else value)
        if lent:
            delattr(system, key)
    else:
        variables._has_loans = True
        variables._put(key, value)
    _stamp_streams()
    if key in _stamps:
        _stamps[key] = stamp


# Decimal contexts


class _DecimalLoan:
    """The program may hold the context itself, or its traps. So those are emptied."""

    def __init__(self, context):
        self.slots = _slots_of(context)
        taken = {name: self.slots.pop(name, None) for name in _DECIMAL_SLOTS}
        self.tables = {name: (table, list(table)) for name, table in taken.items() if isinstance(table, dict)}
        for table, _ in self.tables.values():
            dict.clear(table)

    def settle(self, parting):
        for name, value in zip(_DECIMAL_SLOTS, parting.decimals):
            if type(value) is bytes and name in self.tables:
                table, signals = self.tables[name]
                dict.update(table, zip(signals, map(bool, value)))
                self.slots.setdefault(name, table)
            elif value is not None and type(value) is not bytes:
                self.slots.setdefault(name, value)


def _decimal_variable():
    return _modules["_pydecimal"]._current_context_var if "_pydecimal" in _modules else None


def _decimals_of(context):
    """The values of `_DECIMAL_SLOTS`, with a byte for each signal, and `None` for what is lent."""
    values = () if context is None else map(_slots_of(context).get, _DECIMAL_SLOTS)
    return tuple([bytes(dict.values(it)) if isinstance(it, dict) else it for it in values])


def _is_default_context(context):
    """Whether it is as the first use of `decimal` would make it."""
    return not _has_class(context, _Lent) and _decimals_of(context)[:-1] == _decimals_of(_modules["_pydecimal"].DefaultContext)[:-1]


# Locks


class _LockLoan:
    """The lender keeps those acquisitions that it had made itself, and that the traveller had not released."""

    def __init__(self, lock, earlier):
        self.lock, self.kept, self.other_loans = lock, min(earlier, lock._count), lock._loans
        lock._change(self.kept - lock._count, 1)

    def settle(self, parting):
        count, loans = parting.locks.get(id(self.lock), (0, 0))
        if loans <= self.other_loans:
            self.lock._change(count - self.kept, -1)


def _busy_locks():
    return list(_modules["_thread"]._busy.values()) if "_thread" in _modules else ()


def _count_of(lock):
    return lock._count, lock._loans


# Blocks


def _leave_blocks(unfinished):
    """Takes the caller out of the library's `with` blocks, and out of the imports, that a traveller will finish elsewhere."""
    blocks, exits = unfinished.copy(), []
    while blocks:
        _list_exits(blocks.pop(0)[2], blocks, exits)
    for method in reversed(exits):
        if _kind_of(method) in _SCOPED and method.__func__ is type(method.__self__).__exit__:
            method(None, None, None)
    for module, names in _native("agent.imports_ahead")(unfinished[0][1]):
        _give_up_import(module, names)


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
