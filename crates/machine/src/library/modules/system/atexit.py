"""`atexit`. What an installed package registers at its top level runs when `main` ends. The standard library's own handlers never run."""


def register(function, /, *args, **keywords):
    if not _is_standard(module := _frames()[-1][0]):
        if _is_own(module) or _running_top_level() is None and not _is_building():
            _unsupported("`atexit.register`")
        _at_exit.append((function, args, keywords))
    return function


def unregister(function, /):
    if _at_exit:
        _at_exit[:] = [each for each in _at_exit if each[0] != function]
