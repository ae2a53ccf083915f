"""`_internals`: what our patches to CPython's own modules need from the machine."""

traceback, frame, slot, getset = _native("traceback"), _Frame, _Slot, _ImplicitEntry
instance = _native("records.instance")
is_building = _is_building


def refusal(construct):
    return lambda *args, **keywords: _unsupported(construct)
