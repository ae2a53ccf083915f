"""`_contextvars`, as it is in a process that has one thread."""

from _collections_abc import Mapping as _Mapping

_ABSENT = object()


class Context(_Mapping):
    __slots__ = ("_values", "_is_entered", "_sets", "__weakref__")

    def __init__(self):
        self._values, self._is_entered = {}, False
        self._sets = 0  # How often a variable has been set in it.

    def __getitem__(self, variable):
        if not isinstance(variable, ContextVar):
            raise TypeError(f"a ContextVar key was expected, got {variable!r}")
        return self._values[variable]

    def __iter__(self):
        return iter(self._values.copy())

    def __len__(self):
        return len(self._values)

    def copy(self):
        context = Context()
        context._values = self._values.copy()
        return context

    def run(self, function, /, *args, **keywords):
        if self._is_entered:
            raise RuntimeError(f"cannot enter context: {self!r} is already entered")
        with _Running(self):
            return function(*args, **keywords)

    def _put(self, variable, value):
        if value is Token.MISSING:
            self._values.pop(variable, None)
        else:
            self._values[variable] = value


class _Running:
    def __init__(self, context):
        self.context, self.outer = context, _current[0]

    def __enter__(self):
        _current[0], self.context._is_entered = self.context, True

    def __exit__(self, *_):
        _current[0], self.context._is_entered = self.outer, False


_current = [Context()]


def copy_context():
    return _current[0].copy()


def snapshot():
    return _current[0], _current[0]._values.copy(), _current[0]._sets


class Token:
    __slots__ = ("var", "old_value", "_context", "_sets")
    __class_getitem__ = classmethod(_GenericAlias)
    MISSING = object()

    def __init__(self, var, old_value):
        self.var, self.old_value, self._context, self._sets = var, old_value, _current[0], _current[0]._sets


class ContextVar:
    __slots__ = ("_name", "_default")
    __class_getitem__ = classmethod(_GenericAlias)
    name = property(lambda self: self._name)

    def __init__(self, name, /, *, default=_ABSENT):
        if not isinstance(name, str):
            raise TypeError("context variable name must be a str")
        self._name, self._default = name, default

    def get(self, default=_ABSENT, /):
        if (value := _current[0]._values.get(self, self._default if default is _ABSENT else default)) is _ABSENT:
            raise LookupError(self)
        return value

    def set(self, value, /):
        token = Token(self, _current[0]._values.get(self, Token.MISSING))
        _current[0]._values[self] = value
        _current[0]._sets += 1
        return token

    def reset(self, token, /):
        if token._context is None:
            raise RuntimeError(f"{token!r} has already been used once")
        if token.var is not self or token._context is not _current[0]:
            raise ValueError(f"{token!r} was created by a different ContextVar or in a different Context")
        token._context = None
        _current[0]._put(self, token.old_value)
