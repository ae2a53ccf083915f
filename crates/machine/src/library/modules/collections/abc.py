"""`collections.abc`, for annotations, `isinstance` and inheriting.

Without metaclasses these are not classes. As a base, each is replaced by its namesake in mixins.py.
"""

import _mixins


def _has(value, method):
    return _special(value, method) is not None


def _descends_from(cls, *names):
    return any(each.__module__ in ("collections", "builtins") and each.__name__ in names
               for each in cls.__mro__)


class _Abstract:
    _is_abstract_class = True

    def __init__(self, name, test, class_test=None):
        self._class_test = class_test
        self.__name__ = name
        self._test = test

    def __repr__(self):
        return f"<class 'collections.abc.{self.__name__}'>"

    def __instancecheck__(self, value):
        return self.__name__ in getattr(type(value), "__implements__", ()) or self._test(value)

    def __subclasscheck__(self, cls):
        if not isinstance(cls, type):
            raise TypeError("issubclass() arg 1 must be a class")
        if self.__name__ in getattr(cls, "__implements__", ()):
            return True
        if self._class_test is None:
            _unsupported(f"issubclass with collections.abc.{self.__name__}")
        return self._class_test(cls)

    def __mro_entries__(self, bases):
        if self.__name__ not in _mixins.BY_NAME:
            _unsupported(f"inheriting from collections.abc.{self.__name__}")
        return (_mixins.BY_NAME[self.__name__],)

    def __getattr__(self, name):
        if name.startswith("_") and not hasattr(_mixins.BY_NAME.get(self.__name__), name):
            raise AttributeError(name)
        _unsupported(f"collections.abc.{self.__name__}.{name}")

    def __getitem__(self, key):
        if self is Callable and type(key) is tuple and len(key) == 2 and type(key[0]) is list:
            key = (*key[0], key[1])
        return _generic_alias(self, key)

    def __or__(self, other):
        return _union(self, other)

    def __ror__(self, other):
        return _union(other, self)


def _by_methods(name, *methods):
    return _Abstract(name, lambda value: all(_has(value, method) for method in methods))


def _by_classes(name, *classes):
    return _Abstract(name, lambda value: _descends_from(type(value), *classes), lambda cls: _descends_from(cls, *classes))


_KEYS = ("dict_keys", "odict_keys")
_ITEMS = ("dict_items", "odict_items")
_VALUES = ("dict_values", "odict_values")

Callable = _Abstract("Callable", callable)
Hashable = _by_methods("Hashable", "__hash__")
Sized = _by_methods("Sized", "__len__")
Container = _Abstract("Container", lambda value: _has(value, "__contains__") or _descends_from(type(value), *_VALUES))
Iterable = _by_methods("Iterable", "__iter__")
Iterator = _by_methods("Iterator", "__iter__", "__next__")
Generator = _by_methods("Generator", "__iter__", "__next__", "send", "throw", "close")
Collection = _Abstract("Collection", lambda value: all(isinstance(value, it) for it in (Sized, Iterable, Container)))
Sequence = _by_classes("Sequence", "list", "tuple", "str", "bytes", "bytearray", "memoryview", "range", "deque")
Reversible = _Abstract("Reversible", lambda value: isinstance(value, Sequence) or (
    _has(value, "__iter__") and _has(value, "__reversed__")))
MutableSequence = _by_classes("MutableSequence", "list", "bytearray", "deque")
ByteString = _by_classes("ByteString", "bytes", "bytearray")
Mapping = _by_classes("Mapping", "dict", "mappingproxy")
MutableMapping = _by_classes("MutableMapping", "dict")
Set = _by_classes("Set", "set", "frozenset", *_KEYS, *_ITEMS)
MutableSet = _by_classes("MutableSet", "set")
KeysView = _by_classes("KeysView", *_KEYS)
ItemsView = _by_classes("ItemsView", *_ITEMS)
ValuesView = _by_classes("ValuesView", *_VALUES)
MappingView = _by_classes("MappingView", *_KEYS, *_ITEMS, *_VALUES)
Awaitable = _by_methods("Awaitable", "__await__")
