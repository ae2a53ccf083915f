"""`_operator`: what CPython's own `operator.py` does slowly, or not as its C module does."""

__name__ = "operator"


def index(value, /):
    return range(value).stop


class itemgetter:
    __c_slots__ = ("_key", "_more")

    def __init__(self, key, /, *more):
        self._key = key
        self._more = more

    def __call__(self, container, /):
        if not self._more:
            return container[self._key]
        return tuple([container[key] for key in (self._key, *self._more)])

    def __reduce__(self):
        return itemgetter, (self._key, *self._more)

    def __repr__(self):
        return f"operator.itemgetter({', '.join(map(repr, (self._key, *self._more)))})"


def _follow(value, path):
    for name in path:
        value = getattr(value, name)
    return value


class attrgetter:
    __c_slots__ = ("_paths",)

    def __init__(self, name, /, *more):
        if not all(isinstance(each, str) for each in (name, *more)):
            raise TypeError("attribute name must be a string")
        self._paths = [each.split(".") for each in (name, *more)]

    def __call__(self, value, /):
        paths = self._paths
        return _follow(value, paths[0]) if len(paths) == 1 else tuple([_follow(value, path) for path in paths])

    def __reduce__(self):
        return attrgetter, tuple([".".join(path) for path in self._paths])

    def __repr__(self):
        return f"operator.attrgetter({', '.join([repr('.'.join(path)) for path in self._paths])})"


class methodcaller:
    __c_slots__ = ("_call",)

    def __init__(self, name, /, *args, **kwargs):
        if not isinstance(name, str):
            raise TypeError("method name must be a string")
        self._call = (name, args, kwargs)

    def __call__(self, value, /):
        name, args, kwargs = self._call
        return getattr(value, name)(*args, **kwargs)

    def __repr__(self):
        name, args, kwargs = self._call
        shown = [*map(repr, (name, *args)), *[f"{_plain(keyword)}={_repr_text(value)}" for keyword, value in kwargs.items()]]
        return f"operator.methodcaller({', '.join(shown)})"


def _compare_digest(left, right, /):
    if isinstance(left, str) and isinstance(right, str):
        if not (left.isascii() and right.isascii()):
            raise TypeError("comparing strings with non-ASCII characters is not supported")
        return _plain(left) == _plain(right)
    return memoryview(left).tobytes() == memoryview(right).tobytes()
