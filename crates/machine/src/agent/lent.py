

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


# `join` must know who assigned a setting last: see `returning.py`. So an assignment is stamped with the *era*, a number that
# grows when `agent` is called and when it returns. The stamps of context variables and decimals are in their `Context`.
_era = [0]
_stamps = {}
