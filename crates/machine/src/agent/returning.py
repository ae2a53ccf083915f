

# Returning: what `join` brings back of the settings that an inner agent first changed after its hop.
#
# Nothing was lent, so the caller has no record of the call, and the traveller's `_Parting` says how things stood then. A
# change comes back unless the caller has made its own since, or has joined a later inner agent that made one.

# For each setting, the number of the latest call that has brought one back, and a mark of what it brought.
_returned = {}
_FIRST_BUILT_ID = 2**61


class _Start:
    """How things stood when an inner agent was called. Later calls have greater numbers, and so have the ids of newer objects."""

    def __init__(self, number: int, callers: list, keys: dict, ids: dict, context_id: int, decimals: tuple, locks: dict) -> None:
        self.number, self.callers, self.keys, self.ids = number, callers, keys, ids
        self.context_id, self.decimals, self.locks = context_id, decimals, locks


def _note_return(name: object, number: int, mark: object) -> None:
    latest, its_mark = _returned.get(name, (0, _ABSENT))
    _returned[name] = max(number, latest), its_mark if mark is _ABSENT else mark


def _may_return(name: object, number: int, mark: object, first_mark: object) -> bool:
    latest, its_mark = _returned.get(name, (0, _ABSENT))
    return latest < number and mark in (first_mark, its_mark)


def _mark_of(key: object, value: object) -> int:
    return _id_of(value[0] if key == "random" and _has_class(value, tuple) else value)


def _bring_back(parting: _Parting) -> None:
    start, variables = parting.start, _current_variables()
    if set(start.callers).isdisjoint(_native("agent.handles")()):
        return
    settings = _settings(variables)
    if _id_of(context := _repaid(settings.get(_decimal_variable()))) == start.context_id and context:
        _bring_back_decimals(context, start.number, start.decimals, parting.decimals)
    # The parting of an agent that failed has not been through `_settle`, so it has copies of our variables.
    _take_own([[start.keys], start.keys, *start.keys.values()], True)
    keys = {id(key): key for key in settings} | start.keys
    for name, (_, value) in parting.settings.items():
        if (key := keys.get(name)) is not None:
            _bring_back_setting(variables, key, settings.get(key, _UNSET), start.ids.get(name), value, start.number)
    _bring_back_locks(parting)


def _bring_back_setting(variables: object, key: object, current: object, first_id: "int | None", value: object, number: int) -> None:
    if _returned.get(id(key), (0,))[0] >= number:
        return
    if key is _decimal_variable() and first_id is None and not (_has_class(current, _Lent) or _has_class(value, _Lent)):
        # Each side made its context when it first needed one. In a plain call the two would be the same.
        module = _modules["_pydecimal"]
        _bring_back_decimals(module.getcontext(), number, _decimals_of(module.DefaultContext), _decimals_of(value))
    elif _may_return(id(key), number, _mark_of(key, current), first_id or _id_of(_UNSET)):
        _put_setting(variables, key, value)
        _note_return(id(key), number, _mark_of(key, value))
    elif _has_class(_repaid(current), _Lent):
        _refuse_lent("a setting that this `join` brings back")


def _bring_back_decimals(context: object, number: int, firsts: tuple, lasts: tuple) -> None:
    slots = _slots_of(context)
    for name, current, first, last in zip(_DECIMAL_SLOTS, _decimals_of(context), firsts, lasts):
        if last == first:
            continue
        if last is None or current is None:
            _refuse_lent("the decimal context")
        if type(last) is not bytes:
            if _may_return(name, number, current, first):
                slots[name] = last
                _note_return(name, number, last)
            continue
        for at, signal in enumerate(list(slots[name])):
            if last[at] != first[at] and _returned.get(name, (0,))[0] < number and _may_return((name, at), number, None, None):
                dict.__setitem__(slots[name], signal, bool(last[at]))
                _note_return((name, at), number, None)


def _bring_back_locks(parting: _Parting) -> None:
    start, own = parting.start, {id(lock): lock for lock in _busy_locks()}
    for name in start.locks | parting.locks:
        first, (last, loans) = start.locks.get(name, 0), parting.locks.get(name, (0, 0))
        is_travellers_own = start.number < name < _FIRST_BUILT_ID
        if first == last or loans or is_travellers_own or not _may_return(name, start.number, None, None):
            continue
        if name in own:
            own[name]._change(max(last - first, -own[name]._count))
        elif last > first:
            _unsupported("joining an inner agent that has acquired a lock after its hop, and has not released it,")
        _note_return(name, start.number, None)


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
