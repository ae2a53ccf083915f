

# Returning: what `join` brings back of the settings that an inner agent first changed after its hop.
#
# Nothing was lent, so the caller has no record of the call, and the traveller's `_Parting` says how things stood then. An
# assignment comes back unless the setting has a later stamp (see `lent.py`): the caller has assigned it since, or has joined
# a later inner agent that did.

_FIRST_BUILT_ID = 2**61


class _Start:
    """How things stood when an inner agent was called. The ids of newer objects are greater than its era."""

    def __init__(self, era: int, callers: list, variables_id: int, ids: dict, context_id: int, decimals: tuple, locks: dict) -> None:
        self.era, self.callers, self.variables_id, self.ids = era, callers, variables_id, ids
        self.context_id, self.decimals, self.locks = context_id, decimals, locks


def _begin_era() -> int:
    _stamp_streams()
    _era[0] = id([])
    return _era[0]


def _stamp_streams() -> None:
    for name in _STREAMS if (system := _modules.get("sys")) else ():
        if _module_global(system, counter := f"_{name}_assignments"):
            _stamps[name] = _era[0]
            setattr(system, counter, 0)


def _claim(stamps: dict, key: object, era: int) -> bool:
    """Whether the call of this era is the last to have assigned the setting. It says so only once, by an odd stamp."""
    if is_last := stamps.get(key, 0) <= era:
        stamps[key] = era + 1
    return is_last


def _bring_back(parting: _Parting, loans: list) -> None:
    _stamp_streams()
    start, variables = parting.start, _current_variables()
    is_same_context = variables is not None and start.variables_id in (id(variables), id(None))
    if is_same_context and _decimal_variable():
        _bring_back_decimals(parting, variables)
    # The parting of an agent that failed has not been through `_settle`, so it has copies of our variables.
    _take_own([parting.assigned, *parting.assigned, *[key for key, _ in parting.assigned]], True)
    settings, lent = _settings(variables), [loan.key for loan in loans if type(loan) is _SettingLoan]
    for key, value in parting.assigned:
        stamps = _stamps if type(key) is str else variables._stamps
        if key in _DECIMAL_SLOTS or not (stamps is _stamps or is_same_context):
            continue
        current, is_repeated = settings.get(key, _UNSET), stamps.get(key) == start.era + 1
        if key is _decimal_variable() and not _is_context_of_call(current, stamps, start):
            continue
        if _claim(stamps, key, start.era):
            if key not in lent and (id(key) in parting.settings or _id_of(current) != start.ids.get(id(key))):
                _put_setting(variables, key, value)
        elif key not in lent and not is_repeated and _has_class(_repaid(current), _Lent):
            _refuse_lent("a setting that this `join` brings back")
    _bring_back_locks(parting, [id(loan.lock) for loan in loans if type(loan) is _LockLoan])


def _is_context_of_call(context: object, stamps: dict, start: _Start) -> bool:
    """Whether the caller has neither left nor changed the decimal context of the call, or one that a `join` has brought in its place."""
    was_brought = stamps.get(_decimal_variable(), 0) % 2
    is_current = not start.decimals or id(context) == start.context_id or was_brought
    return is_current and all([stamps.get(name, 0) <= start.era for name in _DECIMAL_SLOTS])


def _bring_back_decimals(parting: _Parting, variables: object) -> None:
    """For what the traveller did to the context that it was called in."""
    start, stamps, module, key = parting.start, variables._stamps, _modules["_pydecimal"], _decimal_variable()
    assigned, context = [name for name, _ in parting.assigned], _repaid(variables._values.get(key))
    if start.decimals and id(context) == start.context_id:
        firsts, lasts = start.decimals, parting.decimals
    elif id(key) in parting.settings and id(key) not in start.ids and key not in assigned and stamps.get(key, 0) <= start.era:
        # Each side makes its context when it first needs one. In a plain call the two would be the same.
        firsts, lasts = _decimals_of(module.DefaultContext), _decimals_of(parting.settings[id(key)][1])
        context = module.getcontext() if context is None else context
    else:
        return
    slots = _slots_of(context)
    for name, first, last in zip(_DECIMAL_SLOTS, firsts, lasts):
        if last == first and name not in assigned or stamps.get(name, 0) > start.era:
            continue
        # It is lent to another inner agent, whose flags will stand.
        if None in (first, last) or name not in slots:
            name in assigned and _refuse_lent("the decimal context")
        elif type(last) is bytes:
            for at, signal in enumerate(list(slots[name])):
                if last[at] != first[at] and _claim(stamps, (name, at), start.era):
                    dict.__setitem__(slots[name], signal, bool(last[at]))
        elif _claim(stamps, name, start.era):
            slots[name] = last


def _bring_back_locks(parting: _Parting, lent: list) -> None:
    start, own = parting.start, {id(lock): lock for lock in _busy_locks()}
    for name in start.locks | parting.locks:
        first, (last, loans) = start.locks.get(name, 0), parting.locks.get(name, (0, 0))
        is_travellers_own = start.era < name < _FIRST_BUILT_ID
        if first == last or loans or is_travellers_own or not _claim(_stamps, name, start.era) or name in lent:
            continue
        if name in own:
            own[name]._change(max(last - first, -own[name]._count))
        elif last > first:
            _unsupported("joining an inner agent that has acquired a lock after its hop, and has not released it,")


class _SharedStream:
    """The caller's own `sys.stdout` or `sys.stderr`. Both sides may write to theirs, and `join` adds the traveller's text."""

    def __init__(self, stream: object) -> None:
        self.stream, state = stream, _state_of_stream(stream)
        self.at_hop = (len(state), hash(state)) if type(state) is str else (0, state)

    def settle(self, parting: _Parting) -> None:
        if _id_of(self.stream) not in parting.streams:
            return
        state, (length, digest) = parting.streams[_id_of(self.stream)], self.at_hop
        if (hash(state[:length]) if type(state) is str else state) != digest:
            _unsupported("joining an inner agent that has changed its caller's `sys.stdout` or `sys.stderr` after its hop, other than by adding to a `StringIO`,")
        if type(state) is str and not self.stream.closed:
            self.stream.write(state[length:])


def _state_of_stream(stream: object) -> "str | int | None":
    is_text = "io" in _modules and _has_class(stream, _modules["io"].StringIO) and stream._newline__ in ("", "\n", None)
    return stream._text__ if is_text else _native("agent.digest")(stream)
