

# `list[int]` and `int | None`, which a program can write without importing `typing`.


def _type_text(hint):
    if hint is ...:
        return "..."
    if not isinstance(hint, type):
        return repr(hint)
    return hint.__qualname__ if hint.__module__ == "builtins" else f"{hint.__module__}.{hint.__qualname__}"


class _GenericAlias:
    __module__ = "types"
    __hash_fields__ = ("__origin__", "__args__")

    def __init__(self, origin, arguments):
        self.__origin__ = origin
        self.__args__ = arguments

    def __repr__(self):
        if repr(self.__origin__) == "<class 'collections.abc.Callable'>":
            _unsupported("printing a subscripted collections.abc.Callable")
        origin = _type_text(self.__origin__).removeprefix("<class '").removesuffix("'>")
        return f"{origin}[{', '.join(map(_type_text, self.__args__)) or '()'}]"

    def __call__(self, /, *args, **kwargs):
        return self.__origin__(*args, **kwargs)

    def __getattr__(self, name):
        if name in ("__parameters__", "__unpacked__"):
            _unsupported(f"`{name}` of a generic alias")
        return getattr(self.__origin__, name)

    def __getitem__(self, key):
        _unsupported("subscripting a generic alias")

    def __mro_entries__(self, bases):
        origin = self.__origin__
        return (origin,) if isinstance(origin, type) else origin.__mro_entries__(bases)

    def __instancecheck__(self, value):
        raise TypeError("isinstance() argument 2 cannot be a parameterized generic")

    __subclasscheck__ = __instancecheck__

    def __eq__(self, other):
        if type(other) is not _GenericAlias:
            return NotImplemented
        return self.__origin__ == other.__origin__ and self.__args__ == other.__args__

    def __or__(self, other):
        return _union(self, other)

    def __ror__(self, other):
        return _union(other, self)


class _UnionType:
    __module__ = "types"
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
        _unsupported("subscripting a union")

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
    return _GenericAlias(cls, key if type(key) is tuple else (key,))


def _union(left, right):
    members = []
    for side in left, right:
        for member in side.__args__ if type(side) is _UnionType else (type(None) if side is None else side,):
            if not isinstance(member, (type, _GenericAlias)) and not hasattr(type(member), "_is_abstract_class"):
                return NotImplemented
            if member not in members:
                members.append(member)
    return members[0] if len(members) == 1 else _UnionType(tuple(members))
