# `OrderedDict`. Every dict keeps its order, so this adds only what a dict lacks or prints otherwise.

_move_to_end = _native("collections.move_to_end")
_guarded = _native("collections.guarded")

_ABSENT = object()


def _unwrapped(view):
    return view._view if isinstance(view, _View) else view


def _note_change(ordered):
    """Counts the changes that the size does not give away. A subclass's `__setattr__` must not see that."""
    slots = _slots_of(ordered)
    slots["_changes__"] = slots.get("_changes__", 0) + 1


class _View:
    __c_slots__ = ("_view", "_ordered")

    def __init__(self, ordered, view):
        self._ordered, self._view = ordered, view

    def __iter__(self):
        return _guarded(self._ordered, iter(self._view))

    def __reversed__(self):
        return _guarded(self._ordered, reversed(self._view))

    def __len__(self):
        return len(self._view)

    def __contains__(self, item):
        return item in self._view

    def __repr__(self):
        return "..." if _is_active(_View.__repr__, self) else f"{type(self).__name__}({list(self._view)!r})"


def _passed_on(name):
    def method(self, other):
        return getattr(self._view, name)(_unwrapped(other))

    return method


def _view_class(name, operators):
    namespace = {operator: _passed_on(operator) for operator in operators}
    return type(name, (_View,), {**namespace, "__module__": "builtins", "__c_slots__": ()})


_SET_OPERATORS = ("isdisjoint __eq__ __ne__ __lt__ __le__ __gt__ __ge__ __and__ __rand__ __or__ __ror__ "
                  "__sub__ __rsub__ __xor__ __rxor__").split()
_Keys = _view_class("odict_keys", _SET_OPERATORS)
_Items = _view_class("odict_items", _SET_OPERATORS)
_Values = _view_class("odict_values", ())


class OrderedDict(dict):
    __c_slots__ = ("_changes__", "__dict__", "__weakref__")

    # With an `__iter__` of its own, as in CPython, `dict` and `**` read it through `keys` and `__getitem__`.
    def __iter__(self):
        return _guarded(self, iter(_plain(self)))

    def __reversed__(self):
        return _guarded(self, reversed(_plain(self)))

    def __delitem__(self, key):
        del _plain(self)[key]
        _note_change(self)

    def clear(self):
        dict.clear(self)
        _note_change(self)

    def __init__(self, other=(), /, **kwargs):
        OrderedDict.update(self, other, **kwargs)

    @classmethod
    def fromkeys(cls, iterable, value=None):
        self = cls()
        for key in iterable:
            self[key] = value
        return self

    def update(self, other=(), /, **kwargs):
        if hasattr(other, "keys"):
            for key in other.keys():
                self[key] = other[key]
        else:
            for key, value in other.items() if hasattr(other, "items") else other:
                self[key] = value
        for key, value in kwargs.items():
            self[key] = value

    def setdefault(self, key, default=None):
        if key in self:
            return self[key]
        self[key] = default
        return default

    def pop(self, key, default=_ABSENT):
        size = len(_plain(self))
        value = dict.pop(self, key) if default is _ABSENT else dict.pop(self, key, default)
        if len(_plain(self)) != size:
            _note_change(self)
        return value

    def popitem(self, last=True):
        entries = _plain(self)
        if not entries:
            raise KeyError("dictionary is empty")
        _note_change(self)
        if last:
            return entries.popitem()
        key = next(iter(entries))
        return key, entries.pop(key)

    def move_to_end(self, key, last=True):
        if _move_to_end(_plain(self), key, bool(last)):
            _note_change(self)

    def keys(self):
        return _Keys(self, dict.keys(self))

    def values(self):
        return _Values(self, dict.values(self))

    def items(self):
        return _Items(self, dict.items(self))

    def copy(self):
        duplicate = type(self)()
        for key in _plain(self):
            duplicate[key] = self[key]
        return duplicate

    def __reduce__(self):
        return type(self), (), self.__getstate__(), None, iter(self.items())

    def __eq__(self, other):
        if not isinstance(other, dict):
            return NotImplemented
        mine, theirs = _plain(self), _plain(other)
        return mine == theirs and (not isinstance(other, OrderedDict) or list(mine) == list(theirs))

    def __ne__(self, other):
        return not OrderedDict.__eq__(self, other) if isinstance(other, dict) else NotImplemented

    def __or__(self, other):
        return OrderedDict.__ior__(type(self)(self), other) if isinstance(other, dict) else NotImplemented

    def __ror__(self, other):
        kind = type(other if isinstance(other, OrderedDict) else self)
        return OrderedDict.__ior__(kind(other), self) if isinstance(other, dict) else NotImplemented

    def __ior__(self, other):
        OrderedDict.update(self, other)
        return self

    def __repr__(self):
        if _is_active(OrderedDict.__repr__, self):
            return "..."
        return f"{type(self).__name__}({list(self.items())!r})" if len(self) else f"{type(self).__name__}()"


from _collections_abc import ItemsView, KeysView, ValuesView

KeysView.register(_Keys)
ItemsView.register(_Items)
ValuesView.register(_Values)
