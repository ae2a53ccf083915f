"""`_contextvars`, as it is in a process that has one thread."""

from _collections_abc import Mapping as _Mapping

_ABSENT = object()


class Context(_Mapping):
    def __init__(self):
        self._values, self._is_entered = {}, False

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
        outer, _current[0], self._is_entered = _current[0], self, True
        try:
            return function(*args, **keywords)
        finally:
            _current[0], self._is_entered = outer, False


_current = [Context()]


def copy_context():
    return _current[0].copy()


def snapshot():
    return _current[0], _current[0]._values.copy()


def restore(context, values):
    # What is left alone stays shared with the program, and need not travel.
    if _current[0] is not context:
        _current[0] = context
    now = context._values
    if len(now) != len(values) or any([now.get(variable, _ABSENT) is not value for variable, value in values.items()]):
        context._values = values


class Token:
    __class_getitem__ = classmethod(_GenericAlias)
    MISSING = object()

    def __init__(self, var, old_value):
        self.var, self.old_value, self._context = var, old_value, _current[0]


class ContextVar:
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
        return token

    def reset(self, token, /):
        if token._context is None:
            raise RuntimeError(f"{token!r} has already been used once")
        if token.var is not self or token._context is not _current[0]:
            raise ValueError(f"{token!r} was created by a different ContextVar or in a different Context")
        token._context = None
        if token.old_value is Token.MISSING:
            del _current[0]._values[self]
        else:
            _current[0]._values[self] = token.old_value
