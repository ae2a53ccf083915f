"""`_contextvars`, as it is in a process that has one thread."""

from _collections_abc import Mapping as _Mapping

_ABSENT = object()


class Context(_Mapping):
    __c_slots__ = ("_values", "_is_entered", "_has_loans", "_stamps", "__weakref__")

    def __init__(self):
        self._values, self._stamps, self._is_entered = {}, {}, False
        self._has_loans = False  # Whether a value may be a `_Lent`.

    def __getitem__(self, variable):
        if not isinstance(variable, ContextVar):
            raise TypeError(f"a ContextVar key was expected, got {variable!r}")
        if self._has_loans:
            self._demand(variable)
        return self._values[variable]

    def __iter__(self):
        self._demand(*self._values)
        return iter(self._values.copy())

    def __len__(self):
        self._demand(*self._values)
        return len(self._values)

    def copy(self):
        context = Context()
        context._values, context._has_loans = self._values.copy(), self._has_loans
        return context

    def run(self, function, /, *args, **keywords):
        if self._is_entered:
            raise RuntimeError(f"cannot enter context: {self!r} is already entered")
        with _Running(self):
            return function(*args, **keywords)

    def _demand(self, *variables):
        for variable in variables:
            if _has_class(value := self._values.get(variable), _Lent):
                self._put(variable, _unless_lent(variable, value))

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


def _unless_lent(variable, value):
    if _has_class(value := _repaid(value), _Lent):
        _refuse_lent("the decimal context" if variable.name == "decimal_context" else f"the context variable `{variable.name}`")
    return value


class Token:
    __c_slots__ = ("var", "_old_value", "_context", "_stamps")
    __class_getitem__ = classmethod(_GenericAlias)
    MISSING = _Lent.UNSET
    old_value = property(lambda self: _unless_lent(self.var, self._old_value))

    def __init__(self, var, old_value):
        self.var, self._old_value, self._context = var, old_value, _current[0]
        self._stamps = _era[0], _era[0] and _current[0]._stamps.get(var, 0)


class ContextVar:
    __c_slots__ = ("_name", "_default")
    __class_getitem__ = classmethod(_GenericAlias)
    name = property(lambda self: self._name)

    def __init__(self, name, /, *, default=_ABSENT):
        if not isinstance(name, str):
            raise TypeError("context variable name must be a str")
        self._name, self._default = name, default
        # `join` brings back a variable that an inner agent has set, and must find the caller's own.
        if _running_top_level() is None:
            _name_object(self, None, None)

    def get(self, default=_ABSENT, /):
        if _current[0]._has_loans:
            _current[0]._demand(self)
        value = _current[0]._values.get(self, self._default if default is _ABSENT else default)
        if value is _ABSENT:
            raise LookupError(self)
        return value

    def set(self, value, /):
        token = Token(self, _current[0]._values.get(self, Token.MISSING))
        _current[0]._values[self] = value
        if _era[0]:
            _current[0]._stamps[self] = _era[0]
        # An id that is given before a hop is the same on both sides.
        _id_of(value), id(self)
        return token

    def reset(self, token, /):
        if token._context is None:
            raise RuntimeError(f"{token!r} has already been used once")
        if token.var is not self or token._context is not _current[0]:
            raise ValueError(f"{token!r} was created by a different ContextVar or in a different Context")
        token._context = None
        _current[0]._put(self, token._old_value)
        # Undoing a `set` is an assignment only if an inner agent was called between the two.
        if _era[0]:
            _current[0]._stamps[self] = token._stamps[1] if token._stamps[0] == _era[0] else _era[0]
