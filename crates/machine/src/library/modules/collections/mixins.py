"""What a class gets by inheriting from one of `collections.abc`.

Each class here stands in for its namesake as a base. CPython's have a metaclass, where ours have `_Base`.
Ours list, in `__implements__`, the names that they answer to, and a program may not ask for their bases.
"""


def _abstract(self, /, *arguments):
    _unsupported("calling an abstract method of collections.abc")


def _same(left, right):
    return left is right or left == right


class _Base:
    __slots__ = ()
    __implements__ = ()
    __required__ = ()

    def __new__(cls, /, *args, **kwargs):
        if issubclass(cls, (int, float, str, bytes, list, tuple, dict, set, frozenset, type, BaseException)):
            return super().__new__(cls, *args, **kwargs)
        missing = [name for name in cls.__required__ if getattr(cls, name) is _abstract]
        if missing:
            raise TypeError(f"Can't instantiate abstract class {cls.__name__} "
                            f"with abstract method{'s' * (len(missing) > 1)} {', '.join(missing)}")
        if (new := super().__new__) is not object.__new__:
            return new(cls, *args, **kwargs)
        if (args or kwargs) and cls.__init__ is object.__init__:
            raise TypeError(f"{cls.__name__}() takes no arguments")
        return object.__new__(cls)

    def __class_getitem__(cls, key):
        return _generic_alias(cls, key)


BY_NAME = {}


def _stands_in(required=""):
    def register(cls):
        cls.__module__ = "collections.abc"
        cls.__implements__ += (cls.__name__,)
        cls.__required__ = tuple(sorted([*cls.__required__, *required.split()]))
        for name in required.split():
            setattr(cls, name, _abstract)
        BY_NAME[cls.__name__] = cls
        return cls

    return register


def _interface(name, required, *bases):
    return _stands_in(required)(type(name, bases or (_Base,), {"__slots__": ()}))


Callable = _interface("Callable", "__call__")
Hashable = _interface("Hashable", "__hash__")
Container = _interface("Container", "__contains__")
Sized = _interface("Sized", "__len__")
Iterable = _interface("Iterable", "__iter__")
Reversible = _interface("Reversible", "__reversed__", Iterable)
Collection = _interface("Collection", "", Sized, Iterable, Container)


@_stands_in("__next__")
class Iterator(Iterable):
    __slots__ = ()

    def __iter__(self):
        return self


# Sequences


@_stands_in("__getitem__")
class Sequence(Reversible, Collection):
    __slots__ = ()

    def __iter__(self):
        position = 0
        try:
            while True:
                yield self[position]
                position += 1
        except IndexError:
            return

    def __reversed__(self):
        for position in range(len(self) - 1, -1, -1):
            yield self[position]

    def __contains__(self, value):
        return any(_same(item, value) for item in self)

    def count(self, value):
        return len([None for item in self if _same(item, value)])

    def index(self, value, start=0, stop=None):
        position = max(len(self) + start, 0) if start < 0 else start
        if stop is not None and stop < 0:
            stop += len(self)
        while stop is None or position < stop:
            try:
                item = self[position]
            except IndexError:
                break
            if _same(item, value):
                return position
            position += 1
        raise ValueError


@_stands_in("__delitem__ __setitem__ insert")
class MutableSequence(Sequence):
    __slots__ = ()

    def append(self, value):
        self.insert(len(self), value)

    def extend(self, values):
        for value in list(values) if values is self else values:
            self.append(value)

    def __iadd__(self, values):
        self.extend(values)
        return self

    def pop(self, index=-1):
        value = self[index]
        del self[index]
        return value

    def remove(self, value):
        del self[self.index(value)]

    def clear(self):
        _drain(self.pop, IndexError)

    def reverse(self):
        length = len(self)
        for low in range(length // 2):
            high = length - 1 - low
            self[low], self[high] = self[high], self[low]


def _drain(pop, end):
    try:
        while True:
            pop()
    except end:
        pass


# Sets


def is_set(value):
    return isinstance(value, (set, frozenset, Set)) or (type(value).__module__ == "builtins" and (
        type(value).__name__ in ("dict_keys", "dict_items", "odict_keys", "odict_items")))


def _is_iterable(value):
    return _special(value, "__iter__") is not None


def _as_set(model, values):
    return values if is_set(values) else model._from_iterable(values)


@_stands_in()
class Set(Collection):
    __slots__ = ()

    @classmethod
    def _from_iterable(cls, it):
        return cls(it)

    def _hash(self):
        _unsupported("the hash of a set")

    def __le__(self, other):
        return len(self) <= len(other) and all(it in other for it in self) if is_set(other) else NotImplemented

    def __ge__(self, other):
        return len(self) >= len(other) and all(it in self for it in other) if is_set(other) else NotImplemented

    def __lt__(self, other):
        return len(self) < len(other) and self.__le__(other) if is_set(other) else NotImplemented

    def __gt__(self, other):
        return len(self) > len(other) and self.__ge__(other) if is_set(other) else NotImplemented

    def __eq__(self, other):
        return len(self) == len(other) and self.__le__(other) if is_set(other) else NotImplemented

    def isdisjoint(self, other):
        return not any(item in self for item in other)

    def __and__(self, other):
        return self._from_iterable(it for it in other if it in self) if _is_iterable(other) else NotImplemented

    def __or__(self, other):
        if not _is_iterable(other):
            return NotImplemented
        return self._from_iterable(item for side in (self, other) for item in side)

    def __sub__(self, other):
        if not _is_iterable(other):
            return NotImplemented
        other = _as_set(self, other)
        return self._from_iterable(item for item in self if item not in other)

    def __rsub__(self, other):
        if not _is_iterable(other):
            return NotImplemented
        return self._from_iterable(item for item in _as_set(self, other) if item not in self)

    def __xor__(self, other):
        if not _is_iterable(other):
            return NotImplemented
        other = _as_set(self, other)
        return (self - other) | (other - self)

    __rand__, __ror__, __rxor__ = __and__, __or__, __xor__


@_stands_in("add discard")
class MutableSet(Set):
    __slots__ = ()

    def remove(self, value):
        if value not in self:
            raise KeyError(value)
        self.discard(value)

    def pop(self):
        for value in self:
            self.discard(value)
            return value
        raise KeyError

    def clear(self):
        _drain(self.pop, KeyError)

    def __ior__(self, other):
        for value in other:
            self.add(value)
        return self

    def __iand__(self, other):
        for value in self - other:
            self.discard(value)
        return self

    def __isub__(self, other):
        if other is self:
            self.clear()
            return self
        for value in other:
            self.discard(value)
        return self

    def __ixor__(self, other):
        if other is self:
            self.clear()
            return self
        for value in _as_set(self, other):
            (self.discard if value in self else self.add)(value)
        return self


