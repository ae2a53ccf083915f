# Mappings and their views: the second half of mixins.py.

_ABSENT = object()


def is_mapping(value):
    return isinstance(value, (dict, Mapping))


def _look_up(mapping, key, default):
    try:
        return mapping[key]
    except KeyError:
        return default


@_stands_in()
class MappingView(Sized):
    __slots__ = ("_mapping",)

    def __init__(self, mapping):
        self._mapping = mapping

    def __len__(self):
        return len(self._mapping)

    def __repr__(self):
        return f"{type(self).__name__}({self._mapping!r})"


@_stands_in()
class KeysView(MappingView, Set):
    __slots__ = ()

    @classmethod
    def _from_iterable(cls, items):
        return set(items)

    def __contains__(self, key):
        return key in self._mapping

    def __iter__(self):
        yield from self._mapping


@_stands_in()
class ItemsView(MappingView, Set):
    __slots__ = ()

    @classmethod
    def _from_iterable(cls, items):
        return set(items)

    def __contains__(self, item):
        key, value = item
        found = _look_up(self._mapping, key, _ABSENT)
        return found is not _ABSENT and _same(found, value)

    def __iter__(self):
        for key in self._mapping:
            yield key, self._mapping[key]


@_stands_in()
class ValuesView(MappingView, Collection):
    __slots__ = ()

    def __contains__(self, value):
        return any(_same(self._mapping[key], value) for key in self._mapping)

    def __iter__(self):
        for key in self._mapping:
            yield self._mapping[key]


@_stands_in("__getitem__")
class Mapping(Collection):
    __slots__ = ()
    __reversed__ = None

    def get(self, key, default=None):
        return _look_up(self, key, default)

    def __contains__(self, key):
        return _look_up(self, key, _ABSENT) is not _ABSENT

    def keys(self):
        return KeysView(self)

    def items(self):
        return ItemsView(self)

    def values(self):
        return ValuesView(self)

    def __eq__(self, other):
        return dict(self.items()) == dict(other.items()) if is_mapping(other) else NotImplemented


@_stands_in("__delitem__ __setitem__")
class MutableMapping(Mapping):
    __slots__ = ()

    def pop(self, key, default=_ABSENT):
        value = self[key] if default is _ABSENT else _look_up(self, key, _ABSENT)
        if value is _ABSENT:
            return default
        del self[key]
        return value

    def popitem(self):
        for key in self:
            value = self[key]
            del self[key]
            return key, value
        raise KeyError

    def clear(self):
        _drain(self.popitem, KeyError)

    def setdefault(self, key, default=None):
        value = _look_up(self, key, _ABSENT)
        if value is _ABSENT:
            self[key] = value = default
        return value

    def update(self, other=(), /, **kwargs):
        if is_mapping(other) or hasattr(other, "keys"):
            for key in other if is_mapping(other) else other.keys():
                self[key] = other[key]
        else:
            for key, value in other:
                self[key] = value
        for key, value in kwargs.items():
            self[key] = value
