"""The operators as functions. Each is a builtin in CPython, so it does not bind as a method."""


class _Builtin:
    __stand_in__ = True

    def __init__(self, name, function):
        self.__name__ = self.__qualname__ = name
        self._function = function

    def __call__(self, /, *operands):
        return self._function(*operands)

    def __repr__(self):
        return f"<built-in function {self.__name__}>"


def _set_item(container, key, value):
    container[key] = value


def _delete_item(container, key):
    del container[key]


def _concatenate(left, right):
    if not isinstance(left, (str, bytes, bytearray, list, tuple)):
        _unsupported(f"operator.concat of a {type(left).__name__!r}")
    return left + right


def _index(value):
    if isinstance(value, int):
        return int.__index__(value)
    method = _special(value, "__index__")
    if method is None or not isinstance(number := method(), int):
        raise TypeError(f"'{type(value).__name__}' object cannot be interpreted as an integer")
    return int.__index__(number)


def _add_in_place(left, right):
    left += right
    return left


add = _Builtin("add", lambda left, right: left + right)
sub = _Builtin("sub", lambda left, right: left - right)
mul = _Builtin("mul", lambda left, right: left * right)
truediv = _Builtin("truediv", lambda left, right: left / right)
floordiv = _Builtin("floordiv", lambda left, right: left // right)
mod = _Builtin("mod", lambda left, right: left % right)
pow = _Builtin("pow", lambda left, right: left ** right)
matmul = _Builtin("matmul", lambda left, right: left @ right)
lshift = _Builtin("lshift", lambda left, right: left << right)
rshift = _Builtin("rshift", lambda left, right: left >> right)
and_ = _Builtin("and_", lambda left, right: left & right)
or_ = _Builtin("or_", lambda left, right: left | right)
xor = _Builtin("xor", lambda left, right: left ^ right)
lt = _Builtin("lt", lambda left, right: left < right)
le = _Builtin("le", lambda left, right: left <= right)
eq = _Builtin("eq", lambda left, right: left == right)
ne = _Builtin("ne", lambda left, right: left != right)
ge = _Builtin("ge", lambda left, right: left >= right)
gt = _Builtin("gt", lambda left, right: left > right)
is_ = _Builtin("is_", lambda left, right: left is right)
is_not = _Builtin("is_not", lambda left, right: left is not right)
neg = _Builtin("neg", lambda value: -value)
pos = _Builtin("pos", lambda value: +value)
invert = _Builtin("invert", lambda value: ~value)
inv = _Builtin("inv", lambda value: ~value)
not_ = _Builtin("not_", lambda value: not value)
truth = _Builtin("truth", lambda value: bool(value))
contains = _Builtin("contains", lambda container, item: item in container)
getitem = _Builtin("getitem", lambda container, key: container[key])
setitem = _Builtin("setitem", _set_item)
delitem = _Builtin("delitem", _delete_item)
concat = _Builtin("concat", _concatenate)
iadd = _Builtin("iadd", _add_in_place)
index = _Builtin("index", _index)
abs = _Builtin("abs", _native("abs"))

__lt__, __le__, __eq__, __ne__, __ge__, __gt__ = lt, le, eq, ne, ge, gt
__add__, __sub__, __mul__, __truediv__, __floordiv__, __mod__, __pow__ = add, sub, mul, truediv, floordiv, mod, pow
__and__, __or__, __xor__, __not__, __neg__, __index__ = and_, or_, xor, not_, neg, index
__contains__, __getitem__, __setitem__, __delitem__ = contains, getitem, setitem, delitem


class itemgetter:
    def __init__(self, key, /, *more):
        self._key = key
        self._more = more

    def __call__(self, container, /):
        if not self._more:
            return container[self._key]
        return tuple([container[key] for key in (self._key, *self._more)])

    def __repr__(self):
        return f"operator.itemgetter({', '.join(map(repr, (self._key, *self._more)))})"


def _follow(value, path):
    for name in path:
        value = getattr(value, name)
    return value


class attrgetter:
    def __init__(self, name, /, *more):
        if not all(isinstance(each, str) for each in (name, *more)):
            raise TypeError("attribute name must be a string")
        self._paths = [each.split(".") for each in (name, *more)]

    def __call__(self, value, /):
        paths = self._paths
        return _follow(value, paths[0]) if len(paths) == 1 else tuple([_follow(value, path) for path in paths])

    def __repr__(self):
        return f"operator.attrgetter({', '.join([repr('.'.join(path)) for path in self._paths])})"


class methodcaller:
    def __init__(self, name, /, *args, **kwargs):
        if not isinstance(name, str):
            raise TypeError("method name must be a string")
        self._call = (name, args, kwargs)

    def __call__(self, value, /):
        name, args, kwargs = self._call
        return getattr(value, name)(*args, **kwargs)

    def __repr__(self):
        name, args, kwargs = self._call
        shown = [*map(repr, (name, *args)), *[f"{keyword}={value!r}" for keyword, value in kwargs.items()]]
        return f"operator.methodcaller({', '.join(shown)})"
