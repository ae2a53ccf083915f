"""`_contextvars`, as it is in a process that has one thread."""

from _collections_abc import Mapping as _Mapping

_ABSENT = object()


class Context(_Mapping):
    __c_slots__ = ("_values", "_is_entered", "_sets", "__weakref__")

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


# The caller of `agent(f)` goes on with a guess at which of its changes `f` will undo after its hop. `join` corrects that.

doubts = {}  # Under the ids of a context and a variable, or the id of a decimal context and the name of a setting.

SETTINGS = "prec", "rounding", "Emin", "Emax", "capitals", "clamp", "traps"


def settings_of(context):
    """Those of a decimal context. The traps are a byte each."""
    return context.prec, context.rounding, context.Emin, context.Emax, context.capitals, context.clamp, bytes(dict.values(context.traps))


def change_setting(context, name, value):
    if name == "traps":
        context.traps.update(zip(list(context.traps), value))
    else:
        setattr(context, name, value)


class Doubt:
    """A guess, with the value that the traveller left with and the one that the caller has read.

    It lapses when the program sets a value of its own.
    """

    def __init__(self, traveller, owner, setting, at_hop):
        self.traveller, self.owner, self.setting, self.at_hop, self.read = traveller, owner, setting, at_hop, at_hop
        if setting == "traps":
            # Nothing tells us when the program sets one of these.
            self.read = settings_of(owner)[-1]
        doubts[id(owner), setting if type(setting) is str else id(setting)] = self


def _id_of(value):
    try:
        return id(value)
    except _native("Moved"):
        return None


def _is_like(value, other):
    try:
        return value is other or type(value) is type(other) and bool(value == other)
    except Exception:
        return False


def value_ids():
    return {id(variable): _id_of(value) for variable, value in _current[0]._values.items()}


def after_join(traveller, last):
    """The traveller ended with these decimal settings, and with these ids in its variables."""
    for key, doubt in list(doubts.items()):
        if doubt.traveller != traveller:
            continue
        del doubts[key]
        if type(doubt.setting) is str:
            # The traveller may have ended with another context, such as a copy that it made before its change.
            is_current = any([value is doubt.owner for value in _current[0]._values.values()])
            settings = last.get(key[0]) or is_current and last.get("current")
            if settings and (doubt.setting != "traps" or doubt.read == settings_of(doubt.owner)[-1]):
                change_setting(doubt.owner, doubt.setting, settings[SETTINGS.index(doubt.setting)])
        elif last.get(key[1], 0) == _id_of(doubt.at_hop):
            if doubt.setting.name != "decimal_context" and not _is_like(doubt.read, doubt.at_hop):
                _unsupported(f"reading the context variable `{doubt.setting.name}` before joining an inner agent that could have reset it, and did not,")
            doubt.owner._put(doubt.setting, doubt.at_hop)


class Token:
    __c_slots__ = ("var", "old_value", "_context", "_sets")
    __class_getitem__ = classmethod(_GenericAlias)
    MISSING = object()

    def __init__(self, var, old_value):
        self.var, self.old_value, self._context, self._sets = var, old_value, _current[0], _current[0]._sets


class ContextVar:
    __c_slots__ = ("_name", "_default")
    __class_getitem__ = classmethod(_GenericAlias)
    name = property(lambda self: self._name)

    def __init__(self, name, /, *, default=_ABSENT):
        if not isinstance(name, str):
            raise TypeError("context variable name must be a str")
        self._name, self._default = name, default

    def get(self, default=_ABSENT, /):
        value = _current[0]._values.get(self, self._default if default is _ABSENT else default)
        if doubts and (doubt := doubts.get((id(_current[0]), id(self)))):
            doubt.read = value
        if value is _ABSENT:
            raise LookupError(self)
        return value

    def set(self, value, /):
        token = Token(self, _current[0]._values.get(self, Token.MISSING))
        _current[0]._values[self] = value
        _current[0]._sets += 1
        # An id that is given before a hop is the same on both sides.
        _id_of(value)
        if doubts:
            doubts.pop((id(_current[0]), id(self)), None)
        return token

    def reset(self, token, /):
        if token._context is None:
            raise RuntimeError(f"{token!r} has already been used once")
        if token.var is not self or token._context is not _current[0]:
            raise ValueError(f"{token!r} was created by a different ContextVar or in a different Context")
        token._context = None
        if doubts:
            doubts.pop((id(_current[0]), id(self)), None)
        _current[0]._put(self, token.old_value)
