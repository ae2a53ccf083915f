

# A class's `__dict__`: a live view, which cannot change it.


def _class_dict(cls):
    return _MappingProxy(_ClassEntries(cls))


def _builtin_class_dict(cls):
    return _MappingProxy(_BuiltinEntries(cls))


def _class_entries(cls):
    """A new dict of what CPython would keep in the class, in its order."""
    table = _class_table(cls)
    entries = {}
    for name, value in table.items():
        if name == "<implicit>":
            entries.update(dict.fromkeys(_implicit_names(cls, table), _ImplicitEntry()))
        elif name not in ("__hash_fields__", "__plain_new__") and value is not _call_del:
            entries[name] = value
    if "__hash_fields__" in table:
        entries.setdefault("__hash__", _ImplicitEntry())
    return entries


def _weakref_descriptor(cls):
    for each in _mro(cls):
        if each.__module__ != "builtins" and (found := _class_entries(each).get("__weakref__")) is not None:
            return found
    raise AttributeError(f"type object {cls.__name__!r} has no attribute '__weakref__'")


def _listed_entries(cls):
    if _is_from_library(cls):
        _unsupported(f"listing the attributes of the library's class `{cls.__name__}`")
    return _class_entries(cls)


def _implicit_names(cls, table):
    both = ("__dict__", "__weakref__")
    inherited = {"__dict__"} if issubclass(cls, (BaseException, type)) else set()
    if issubclass(cls, (type, int, bytes, tuple, set, frozenset)):
        inherited.add("__weakref__")
    for base in cls.__mro__[1:]:
        if base.__module__ != "builtins":
            inherited.update(_slot_names(_class_table(base)) if _has_slots(_class_table(base)) else both)
    own = _slot_names(table) if _has_slots(table) else both
    return [name for name in both if name in own and name not in inherited]


class _ImplicitEntry:
    """Stands for the descriptor of `__dict__` or of `__weakref__`."""

    def __repr__(self, *_):
        _unsupported("the descriptor of `__dict__` or of `__weakref__`")

    def __getattr__(self, name):
        if name in ("__name__", "__qualname__", "__objclass__", "__delete__"):
            self.__repr__()
        raise AttributeError(name)

    __get__ = __set__ = __repr__


_ImplicitEntry.__name__ = _ImplicitEntry.__qualname__ = "getset_descriptor"


class _ClassEntries:
    """What the proxy needs of a dict."""

    def __init__(self, cls):
        self.cls = cls

    def copy(self):
        return _listed_entries(self.cls)

    def get(self, name, default=None, /):
        if name in ("__dict__", "__weakref__", "__hash__", "__hash_fields__", "__plain_new__", "<implicit>", "_del__"):
            return _class_entries(self.cls).get(name, default)
        return _class_attribute(self.cls, name) if isinstance(name, str) and _class_defines(self.cls, name) else default

    def keys(self):
        return _ClassView(self, dict.keys)

    def values(self):
        return _ClassView(self, dict.values)

    def items(self):
        return _ClassView(self, dict.items)

    def __getitem__(self, name):
        if (value := self.get(name, _EXHAUSTED)) is _EXHAUSTED:
            raise KeyError(name)
        return value

    def __contains__(self, name):
        return self.get(name, _EXHAUSTED) is not _EXHAUSTED

    def __iter__(self):
        return iter(self.keys())

    def __len__(self):
        return len(self.copy())

    def __repr__(self):
        return repr(self.copy())


class _BuiltinEntries:
    """The `__dict__` of a built-in class, in which names can be looked up but not listed."""

    def __init__(self, cls):
        self.cls = cls

    def __contains__(self, name):
        return isinstance(name, str) and _class_defines(self.cls, name)

    def __getitem__(self, name):
        if name not in self:
            raise KeyError(name)
        if self.cls is object and name in ("__class__", "__sizeof__", "__doc__"):
            doc = "The base class of the class hierarchy.\n\nWhen called, it accepts no arguments and returns a new featureless\n"
            doc += "instance that has no instance attributes and cannot be given any.\n"
            return {"__class__": _ImplicitEntry(), "__sizeof__": _refusal("object.__sizeof__").__func__, "__doc__": doc}[name]
        if self.cls is type and name == "__dict__":
            return property(_class_dict)
        if name in ("__class__", "__dict__"):
            self.copy()
        return getattr(self.cls, name)

    def get(self, name, default=None, /):
        return self[name] if name in self else default

    def copy(self, *_):
        _unsupported(f"listing the attributes of the built-in class `{self.cls.__name__}`")

    def _listed(self):
        """Libraries walk the ancestors of a class for its fields, and so come to `object`."""
        if self.cls is not object:
            self.copy()
        names = """__new__ __repr__ __hash__ __str__ __getattribute__ __setattr__ __delattr__ __lt__ __le__ __eq__ __ne__ __gt__ __ge__
            __init__ __reduce_ex__ __reduce__ __getstate__ __subclasshook__ __init_subclass__ __format__ __sizeof__ __dir__ __class__ __doc__"""
        return {name: self[name] for name in names.split()}

    def keys(self):
        return self._listed().keys()

    def values(self):
        return self._listed().values()

    def items(self):
        return self._listed().items()

    def __iter__(self):
        return iter(self._listed())

    def __len__(self):
        return len(self._listed())

    __repr__ = __eq__ = __or__ = __ror__ = __reversed__ = copy


def _by_present_value(operation):
    def method(self, *others):
        return operation(self._now(), *[it._now() if type(it) is type(self) else it for it in others])

    return method


class _ClassView:
    __stand_in__ = True

    def __init__(self, entries, part):
        self._entries, self._part = entries, part

    def _now(self):
        return self._part(self._entries.copy())

    def __iter__(self):
        names = list(self._entries.copy())
        for name in names:
            yield from self._part({name: self._entries[name]})
            if list(self._entries.copy()) != names:
                raise RuntimeError("dictionary changed size during iteration")

    def __getattr__(self, name):
        return getattr(self._now(), name)

    __len__ = _by_present_value(len)
    __repr__ = _by_present_value(lambda view: repr(view))
    __reversed__ = _by_present_value(reversed)
    __contains__ = _by_present_value(lambda view, item: item in view)
    __eq__ = _by_present_value(lambda view, other: view == other)
    __le__ = _by_present_value(lambda view, other: view <= other)
    __lt__ = _by_present_value(lambda view, other: view < other)
    __ge__ = _by_present_value(lambda view, other: view >= other)
    __gt__ = _by_present_value(lambda view, other: view > other)
    __and__ = __rand__ = _by_present_value(lambda view, other: view & other)
    __xor__ = __rxor__ = _by_present_value(lambda view, other: view ^ other)
    __or__ = _by_present_value(lambda view, other: view | other)
    __ror__ = _by_present_value(lambda view, other: other | view)
    __sub__ = _by_present_value(lambda view, other: view - other)
    __rsub__ = _by_present_value(lambda view, other: other - view)


class _GlobalsView(_ClassView):
    __class__ = property(lambda self: self.__stand_in__)

    def __iter__(self):
        entries, part = self._entries, self._part
        return (item for name in entries for item in part({name: entries[name]}))


class _GlobalKeys(_GlobalsView):
    __stand_in__ = type({}.keys())


class _GlobalValues(_GlobalsView):
    __stand_in__ = type({}.values())


class _GlobalItems(_GlobalsView):
    __stand_in__ = type({}.items())


class _MappingProxy:
    __module__ = "builtins"
    __c_slots__ = ("_mapping",)

    def __init__(self, mapping):
        if _special(mapping, "__getitem__") is None or isinstance(mapping, (list, tuple)):
            raise TypeError(f"mappingproxy() argument must be a mapping, not {type(mapping).__name__}")
        self._mapping = mapping

    def __class_getitem__(cls, key):
        return _generic_alias(cls, key)

    def _now(self):
        return self._mapping.copy() if type(self._mapping) is _ClassEntries else self._mapping

    def __getattr__(self, name):
        if name not in ("get", "keys", "values", "items", "copy"):
            raise AttributeError(f"'mappingproxy' object has no attribute {name!r}")
        return getattr(self._mapping, name)

    def __getitem__(self, key):
        return self._mapping[key]

    def __contains__(self, key):
        return key in self._mapping

    def __iter__(self):
        return iter(self._mapping)

    def __len__(self):
        return len(self._mapping)

    def __eq__(self, other):
        if type(other) is _MappingProxy and type(self._mapping) is type(other._mapping) is _ClassEntries:
            return self._mapping.cls is other._mapping.cls
        return self._now() == other

    def __str__(self):
        return str(self._mapping)

    def __repr__(self):
        return f"mappingproxy({_repr_text(self._mapping)})"

    __reversed__ = _by_present_value(reversed)
    __or__ = _by_present_value(lambda mapping, other: mapping | other)
    __ror__ = _by_present_value(lambda mapping, other: other | mapping)


_MappingProxy.__name__ = _MappingProxy.__qualname__ = "mappingproxy"

