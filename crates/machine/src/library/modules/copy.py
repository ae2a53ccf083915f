"""Shallow and deep copies of the built-in containers, the library's, and plain instances."""

_identity = _native("records.identity")
_namespace = _native("records.namespace")

_IMMUTABLE = (type(None), bool, int, float, complex, str, bytes, range, type, property, type(...),
              type(NotImplemented), type(len), type(lambda: None))
_PICKLING = ("__reduce_ex__", "__reduce__", "__getstate__", "__setstate__", "__getnewargs__", "__getnewargs_ex__")
_defines = _native("records.defines")


class Error(Exception):
    pass


def copy(x):
    cls = type(x)
    if cls in _IMMUTABLE or issubclass(cls, type) or cls in (tuple, frozenset, slice):
        return x
    if cls in (list, dict, set, bytearray):
        return x.copy()
    if _defines(x, "__copy__"):
        return x.__copy__()
    return _rebuild(x, lambda part: part, {})


def deepcopy(x, memo=None):
    cls = type(x)
    if cls in _IMMUTABLE or issubclass(cls, type):
        return x
    if memo is None:
        memo = {}
    key = _identity(x)
    if key in memo:
        return memo[key]
    if cls is list:
        duplicate = memo[key] = []
        for item in x:
            duplicate.append(deepcopy(item, memo))
    elif cls is dict:
        duplicate = memo[key] = {}
        for name, value in x.items():
            duplicate[deepcopy(name, memo)] = deepcopy(value, memo)
    elif cls is bytearray:
        duplicate = x.copy()
    elif cls in (tuple, set, frozenset):
        duplicate = cls([deepcopy(item, memo) for item in x])
    elif _defines(x, "__deepcopy__"):
        duplicate = x.__deepcopy__(memo)
    else:
        duplicate = _rebuild(x, lambda part: deepcopy(part, memo), memo)
    # A cycle through a tuple has copied that tuple already.
    return memo.setdefault(key, duplicate)


def _rebuild(x, copy_part, memo):
    """A new instance, made without `__init__`, whose attributes and items have passed through `copy_part`."""
    cls = type(x)
    if type(x).__module__ == "builtins" or isinstance(x, BaseException) or any(_defines(x, it) for it in _PICKLING):
        _unsupported(f"copying a {cls.__name__!r} object")
    if _defines(x, "__copy__") and cls.__module__ != "collections" and _plain(x) is not x:
        _unsupported(f"a deep copy of a {cls.__name__!r} object")
    contents = _plain(x)
    if isinstance(x, tuple) and _defines(x, "_fields"):
        duplicate = cls.__new__(cls, *copy_part(contents))
    elif isinstance(x, (set, frozenset)):
        duplicate = cls(copy_part(list(x)))
    elif isinstance(x, (int, float, complex, str, bytes, tuple)):
        duplicate = cls.__new__(cls, copy_part(contents))
    elif isinstance(x, bytearray):
        duplicate = cls(contents)
    else:
        duplicate = cls.__new__(cls)
    memo[_identity(x)] = duplicate
    for name, value in _namespace(x).items():
        object.__setattr__(duplicate, name, copy_part(value))
    if isinstance(x, list):
        for item in x:
            duplicate.append(copy_part(item))
    elif isinstance(x, dict):
        for name, value in x.items():
            duplicate[copy_part(name)] = copy_part(value)
    return duplicate
