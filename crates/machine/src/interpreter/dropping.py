

# Closing what has been dropped. See dropping.rs.

_COLLECTION_THRESHOLD = 700
_cyclic = []  # Lists of the open generators and streams that only cycles hold, each with the agent that dropped them.
_until_collection = 0  # While there are any, the machine counts this down.


def _close_when_dropped(stream: object) -> object:
    """Has its `_del__` called when nothing holds it. That is our name for a `__del__` of the standard library."""
    # One that has this attribute and is not watched is in a `with` statement, or is another agent's to close.
    if "_must_close__" not in _slots_of(stream):
        _slots_of(stream)["_must_close__"] = True
        _watch_for_end(stream)
    return stream


def _call_del(instance: object) -> None:
    """The `_del__` of an installed package's class that has a `__del__`. The machine watches its instances as it does streams."""
    _special(instance, "__del__")()


def _close_wrapper_when_dropped(wrapper: object, slot: str) -> None:
    """Nobody could tell if it only closes a stream of the library's that needs no closing, and that only its slot holds."""
    slots = _slots_of(wrapper)
    if _class_of(slots[slot]).__module__ in ("_io", "gzip", "tarfile", "zipfile") and "_must_close__" not in _slots_of(slots[slot]):
        box = "<weak>", slots.pop(slot)
        is_private = _unheld_references(box)
        slots[slot] = box[1]
        if is_private:
            return
    _close_when_dropped(wrapper)


def _leave_unclosed(stream: object) -> object:
    """Watching is slow, so it ends once a stream is closed, or if nobody could tell whether it is."""
    if _slots_of(stream).pop("_must_close__", False):
        _watch_for_end(stream)
    return stream


def _finalize(value: object) -> None:
    try:
        if _slots_of(value).pop("_must_close__", False):
            _class_of(value)._del__(value)
    except Exception:
        pass


def _heap_owner() -> "bytes | None":
    return None if _is_building() else _native("agent.handles")()[0]


def _collect_cycles(is_asked: bool) -> None:
    global _until_collection
    _until_collection = 0
    for _, cyclic in _cyclic:
        _watch_for_end(cyclic)
    while _cyclic and (is_asked or _collector["is_enabled"]):
        owner, cyclic = _cyclic.pop(0)
        # A child has copies of its maker's.
        if owner == _heap_owner():
            _close_dropped(cyclic, False)


def _close_dropped(generators, cyclic):
    global _until_collection
    # A node of ca691e6b says only that a cycle holds some.
    if cyclic is True:
        _collector["owes_a_generator"] = True
    elif cyclic:
        _cyclic.append((_heap_owner(), cyclic))
        _until_collection = _until_collection or _COLLECTION_THRESHOLD
    # Each is let go of in its turn, so that the generators inside it are closed before the next.
    generators.reverse()
    while generators:
        # CPython only reports what goes wrong here on its standard error.
        try:
            references = _awaited and _held_references(_awaited.pop(id(generators[-1]), ()))
            if _class_of(generators[-1]) is _class_of(it for it in ()):
                _call_back(references, True)
                _close(generators.pop())
            else:
                _finalize(generators.pop())
                _call_back(references, True)
        except BaseException:
            pass


def _held_references(boxes):
    return [box[1] for box in reversed(boxes) if not _unheld_references(box)]


def _call_back(references, has_ended):
    """Runs the callbacks of weak references, if their object is known to have ended or turns out to have."""
    for reference in references:
        try:
            reference._call_back__(has_ended)
        except BaseException:
            pass


def _end_top_levels():
    _collect_cycles(True)
    _check_dropped_generators()
    _check_callbacks()
