

# What has left with an inner agent. See `lending.py`.


class _Lent:
    """It stands for a value that depends on what an inner agent does after its hop. `join` fills that in."""

    UNSET = object()

    def __init__(self):
        self.value = self


def _repaid(value):
    while _has_class(value, _Lent) and value.value is not value:
        value = value.value
    return value


def _refuse_lent(what):
    _unsupported(f"using {what} before joining the inner agent that has hopped away with it")


def _has_class(value, cls):
    try:
        return _class_of(value) is cls
    except _native("Moved"):
        return False


def _id_of(value):
    try:
        return id(value)
    except _native("Moved"):
        return 0
