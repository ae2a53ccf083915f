

# `ChainMap`, `UserDict` and `UserList`, which keep their contents in ordinary attributes.


def _with_copied_data(wrapper):
    duplicate = type(wrapper).__new__(type(wrapper))
    vars(duplicate).update(vars(wrapper))
    duplicate.data = wrapper.data.copy()
    return duplicate


class ChainMap(_mixins.MutableMapping):
    def __init__(self, *maps):
        self.maps = list(maps) if maps else [{}]

    @classmethod
    def fromkeys(cls, iterable, *args):
        return cls(dict.fromkeys(iterable, *args))

    @property
    def parents(self):
        return type(self)(*self.maps[1:])

    def new_child(self, m=None, **kwargs):
        if m is not None and kwargs:
            m.update(kwargs)
        return type(self)(kwargs if m is None else m, *self.maps)

    def __getitem__(self, key):
        for layer in self.maps:
            try:
                return layer[key]
            except KeyError:
                continue
        return self.__missing__(key)

    def __missing__(self, key):
        raise KeyError(key)

    def get(self, key, default=None):
        return self[key] if key in self else default

    def __contains__(self, key):
        return any(key in layer for layer in self.maps)

    def __iter__(self):
        return iter({key: None for layer in reversed(self.maps) for key in layer})

    def __len__(self):
        return len({key for layer in self.maps for key in layer})

    def __bool__(self):
        return any(self.maps)

    def __setitem__(self, key, value):
        self.maps[0][key] = value

    def __delitem__(self, key):
        del self.maps[0][key]

    def pop(self, key, *args):
        return self.maps[0].pop(key, *args)

    def popitem(self):
        return self.maps[0].popitem()

    def clear(self):
        self.maps[0].clear()

    def copy(self):
        return type(self)(self.maps[0].copy(), *self.maps[1:])

    __copy__ = copy

    def __ior__(self, other):
        self.maps[0].update(other)
        return self

    def __or__(self, other):
        return ChainMap.__ior__(self.copy(), other) if _mixins.is_mapping(other) else NotImplemented

    def __ror__(self, other):
        if not _mixins.is_mapping(other):
            return NotImplemented
        return type(self)({key: layer[key] for layer in (other, *reversed(self.maps)) for key in layer.keys()})

    def __repr__(self):
        if _is_active(ChainMap.__repr__, self):
            return "..."
        return f"{type(self).__name__}({', '.join([repr(layer) for layer in self.maps])})"


def _data_of(value, wrapper):
    return value.data if isinstance(value, wrapper) else value


class UserDict(_mixins.MutableMapping):
    def __init__(self, dict=None, /, **kwargs):
        self.data = {}
        if dict is not None:
            self.update(dict)
        if kwargs:
            self.update(kwargs)

    @classmethod
    def fromkeys(cls, iterable, value=None):
        return _subclass_fromkeys(cls, iterable, value)

    def __getitem__(self, key):
        if key not in self.data and hasattr(type(self), "__missing__"):
            return type(self).__missing__(self, key)
        if key not in self.data:
            raise KeyError(key)
        return self.data[key]

    def __setitem__(self, key, item):
        self.data[key] = item

    def __delitem__(self, key):
        del self.data[key]

    def __contains__(self, key):
        return key in self.data

    def __iter__(self):
        return iter(self.data)

    def __len__(self):
        return len(self.data)

    def __repr__(self):
        return repr(self.data)

    def __or__(self, other):
        other = _data_of(other, UserDict)
        return type(self)(self.data | other) if isinstance(other, dict) else NotImplemented

    def __ror__(self, other):
        other = _data_of(other, UserDict)
        return type(self)(other | self.data) if isinstance(other, dict) else NotImplemented

    def __ior__(self, other):
        self.data |= _data_of(other, UserDict)
        return self

    __copy__ = _with_copied_data

    def copy(self):
        if type(self) is UserDict:
            return UserDict(self.data)
        # A subclass sees each item arrive.
        duplicate = self.__copy__()
        duplicate.data = {}
        duplicate.update(self)
        return duplicate


def _as_list(values):
    values = _data_of(values, UserList)
    return values if isinstance(values, list) else list(values)


def _on_data(name):
    return lambda self, /, *args, **kwargs: getattr(self.data, name)(*args, **kwargs)


class UserList(_mixins.MutableSequence):
    def __init__(self, initlist=None):
        self.data = [] if initlist is None else list(_data_of(initlist, UserList))

    __repr__, __len__, __contains__, __setitem__, __delitem__ = map(
        _on_data, ("__repr__", "__len__", "__contains__", "__setitem__", "__delitem__"))
    append, insert, pop, remove, clear, count, index, reverse, sort = map(
        _on_data, ("append", "insert", "pop", "remove", "clear", "count", "index", "reverse", "sort"))
    __copy__ = _with_copied_data

    def __getitem__(self, index):
        return type(self)(self.data[index]) if isinstance(index, slice) else self.data[index]

    def copy(self):
        return type(self)(self)

    def extend(self, other):
        self.data.extend(_data_of(other, UserList))

    def __eq__(self, other):
        return self.data == _data_of(other, UserList)

    def __lt__(self, other):
        return self.data < _data_of(other, UserList)

    def __le__(self, other):
        return self.data <= _data_of(other, UserList)

    def __gt__(self, other):
        return self.data > _data_of(other, UserList)

    def __ge__(self, other):
        return self.data >= _data_of(other, UserList)

    def __add__(self, other):
        return type(self)(self.data + _as_list(other))

    def __radd__(self, other):
        return type(self)(_as_list(other) + self.data)

    def __iadd__(self, other):
        self.data += _as_list(other)
        return self

    def __mul__(self, times):
        return type(self)(self.data * times)

    __rmul__ = __mul__

    def __imul__(self, times):
        self.data *= times
        return self
