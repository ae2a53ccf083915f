"""`atexit`. Nothing runs at an agent's end, which the standard library's own handlers can do without."""


def register(function, /, *args, **keywords):
    if not _is_standard(_frames()[-1][0]):
        _unsupported("`atexit.register`")
    return function


def unregister(function, /):
    pass
