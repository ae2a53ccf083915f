"""`importlib`."""

__import__ = _native("__import__")


def import_module(name, package=None):
    relative = name.lstrip(".")
    if relative != name:
        if not package:
            raise TypeError(f"the 'package' argument is required to perform a relative import for {name!r}")
        return _import(_absolute_name(relative, package, len(name) - len(relative)))
    return __import__(name) and _import(name)


def invalidate_caches():
    pass


def reload(module: object) -> None:
    _unsupported("`importlib.reload`")
