"""`_internals`: what our patches to CPython's own modules need from the machine."""

traceback, frame, slot, getset = _native("traceback"), _Frame, _Slot, _ImplicitEntry
instance = _native("records.instance")
have_one_name = _have_one_name
is_building = _is_building
loosen_unless_in_with = _loosen_unless_in_with
close_when_dropped, leave_unclosed = _close_when_dropped, _leave_unclosed
close_wrapper_when_dropped = _close_wrapper_when_dropped
own_id = _own_id
own_handle = _native("agent.me")
slots_of = _slots_of


def refusal(construct):
    return lambda *args, **keywords: _unsupported(construct)


def with_lasting_name(value):
    """After this, a copy of the value that comes back in a message is the value itself, unless it has changed."""
    if _running_top_level() is None:
        _name_object(value, None, None)
    return value


class NoTime:
    """The time of a record that a top level logs."""


for _name in ("getattr repr str format bool hash float int index round trunc neg abs eq ne lt le gt ge "
              "add radd sub rsub mul rmul truediv rtruediv floordiv mod divmod").split():
    setattr(NoTime, f"__{_name}__", refusal("using the time of a record that a top level has logged"))
