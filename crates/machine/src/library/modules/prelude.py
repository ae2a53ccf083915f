

# `list[int]` and `int | None`, which a program can write without importing `typing`.


def _type_text(hint):
    if hint is ...:
        return "..."
    if not isinstance(hint, type):
        return repr(hint)
    return hint.__qualname__ if hint.__module__ == "builtins" else f"{hint.__module__}.{hint.__qualname__}"


def _type_variables(arguments):
    found = []
    for each in arguments:
        if not isinstance(each, type):
            is_variable = type(each).__name__ in ("TypeVar", "ParamSpec", "TypeVarTuple")
            found += [it for it in ((each,) if is_variable else getattr(each, "__parameters__", ())) if it not in found]
    return tuple(found)


def _substitute(hint, key):
    """The arguments of an alias or a union, with the items of `key` in place of its type variables."""
    variables, values = hint.__parameters__, key if type(key) is tuple else (key,)
    if any([type(each).__name__ != "TypeVar" for each in variables]):
        _unsupported("subscripting a generic alias that has a `ParamSpec` or a `TypeVarTuple`")
    if len(variables) != len(values) or not variables:
        raise TypeError(f"{hint!r} takes {len(variables)} arguments" if variables else f"{hint!r} is not a generic class")
    given = dict(zip(variables, [type(None) if each is None else each for each in values]))
    replaced = []
    for each in hint.__args__:
        inner = tuple([given[variable] for variable in _type_variables((each,))])
        replaced.append(each if not inner else inner[0] if each in variables else each[inner])
    return tuple(replaced)


class _GenericAlias:
    __module__ = "types"
    __hash_fields__ = ("__origin__", "__args__")
    __parameters__ = property(lambda self: _type_variables(self.__args__))
    __unpacked__ = False

    def __new__(cls, origin, arguments, /):
        self = object.__new__(cls)
        self.__origin__ = origin
        self.__args__ = arguments if isinstance(arguments, tuple) else (arguments,)
        return self

    def __repr__(self):
        return f"{_type_text(self.__origin__)}[{', '.join(map(_type_text, self.__args__)) or '()'}]"

    def __reduce__(self):
        return _GenericAlias, (self.__origin__, self.__args__)

    def __iter__(self):
        _unsupported("unpacking a generic alias")

    def __call__(self, /, *args, **kwargs):
        return self.__origin__(*args, **kwargs)

    def __getattr__(self, name):
        if name in ("__copy__", "__deepcopy__"):
            raise AttributeError(name)
        return getattr(self.__origin__, name)

    def __getitem__(self, key):
        return _GenericAlias(self.__origin__, _substitute(self, key))

    def __mro_entries__(self, bases):
        return (self.__origin__,)

    def __instancecheck__(self, value):
        raise TypeError("isinstance() argument 2 cannot be a parameterized generic")

    __subclasscheck__ = __instancecheck__

    def __eq__(self, other):
        if not isinstance(other, _GenericAlias):
            return NotImplemented
        return self.__origin__ == other.__origin__ and self.__args__ == other.__args__

    def __or__(self, other):
        return _union(self, other)

    def __ror__(self, other):
        return _union(other, self)


class _UnionType:
    __module__ = "types"
    __c_slots__ = ("__args__", "_members")
    __hash_fields__ = ("_members",)

    def __init__(self, members):
        self.__args__ = members
        try:
            self._members = frozenset(members)
        except TypeError:
            self._members = members

    def __repr__(self):
        return " | ".join(["None" if each is type(None) else _type_text(each) for each in self.__args__])

    def __getitem__(self, key):
        joined, *others = _substitute(self, key)
        for other in others:
            joined |= other
        return joined

    __parameters__ = _GenericAlias.__parameters__

    def __instancecheck__(self, value):
        return isinstance(value, self.__args__)

    def __subclasscheck__(self, cls):
        return issubclass(cls, self.__args__)

    def __eq__(self, other):
        return self._members == other._members if type(other) is _UnionType else NotImplemented

    __or__ = _GenericAlias.__or__
    __ror__ = _GenericAlias.__ror__


_GenericAlias.__name__ = _GenericAlias.__qualname__ = "GenericAlias"
_UnionType.__name__ = _UnionType.__qualname__ = "UnionType"


def _generic_alias(cls, key):
    return _GenericAlias(cls, key)


def _union(left, right):
    members = []
    for side in left, right:
        for member in side.__args__ if type(side) is _UnionType else (type(None) if side is None else side,):
            if not isinstance(member, (type, _GenericAlias)):
                return NotImplemented
            if member not in members:
                members.append(member)
    return members[0] if len(members) == 1 else _UnionType(tuple(members))


def _json_data(value, convert=None, outer=()):
    """A copy in which each subclass of a container has given up its items, as it would to `json.dumps`."""
    original, value = value, convert(value) if convert else value
    if not _inherits(_class_of(value), dict) and not _inherits(_class_of(value), list) and not _inherits(_class_of(value), tuple):
        return value
    if any([each is original for each in outer]):
        raise ValueError("Circular reference detected")
    if len(outer := (*outer, original)) > 1000:
        raise RecursionError("maximum recursion depth exceeded in JSON")
    if not _inherits(_class_of(value), dict):
        return [_json_data(item, convert, outer) for item in list(value)]
    entries = list(value.items()) if _plain(value) else ()
    return {_result_key(key) if convert is _result_part else key: _json_data(item, convert, outer) for key, item in entries}


def _is_of(value, module, name):
    return module in _modules and _inherits(_class_of(value), getattr(_modules[module], name))


def _decimal_as_number(value):
    """A float that is read from JSON keeps its digits."""
    if not _is_of(value, "_pydecimal", "Decimal"):
        return value
    if not value.is_finite():
        raise ValueError(f"{value!r} is not a JSON number")
    return _native("agent.from_json")(_modules["_pydecimal"].Decimal.__str__(value))


def _result_part(value):
    """What stands in the result of `main` for a value that JSON lacks."""
    while _is_of(value, "enum", "Enum"):
        value = value.value
    if _is_of(value, "datetime", "date") or _is_of(value, "datetime", "time"):
        return value.isoformat()
    if "dataclasses" in _modules and hasattr(_class_of(value), "__dataclass_fields__") and _plain(value) is value:
        return {field.name: getattr(value, field.name) for field in _modules["dataclasses"].fields(value)}
    return _decimal_as_number(value)


def _result_key(key):
    return str(key) if _is_of(key, "_pydecimal", "Decimal") else _result_part(key)




# A place looks for these names. See `Program::may_poll_the_time` and `Program::is_built_after_0_4`.
_time_stands_still = True
_readings_differ = True
