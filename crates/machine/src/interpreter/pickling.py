

# How `copy` and `pickle` take objects apart.


def _is_hidden(cls, name):
    """Whether the name is like `_state__`, as are the slots of a class that CPython writes in C."""
    return name.endswith("__") and (_is_from_library(cls) or cls.__module__ in ("datetime", "decimal", "io"))


def _declared_slots(cls):
    table = _class_table(cls)
    names = [name if name in table else f"_{cls.__name__.lstrip('_')}{name}" for name in _slot_names(table)]
    return [name for name in names if _class_of(table.get(name)) is _Slot and not _is_hidden(cls, name)]


def _object_getstate(self):
    attributes = _native("records.namespace")(self)
    names = [name for cls in _mro(_class_of(self)) for name in _declared_slots(cls)]
    slots = {name: value for name in names if (value := getattr(self, name, _EXHAUSTED)) is not _EXHAUSTED}
    return (attributes or None, slots) if slots else attributes or None


def _set_exception_state(error, state, /):
    for name, value in (state or {}).items():
        setattr(error, name, value)


def _object_reduce(self, protocol=0):
    cls = _class_of(self)
    if isinstance(self, BaseException):
        return (cls, self.args, self.__dict__) if self.__dict__ else (cls, self.args)
    if isinstance(self, (set, frozenset)):
        return cls, (list(self),), self.__getstate__()
    if isinstance(self, bytearray):
        return cls, (bytes(_plain(self)),), self.__getstate__()
    if cls is range or cls is slice:
        return cls, (self.start, self.stop, self.step)
    if cls is _class_of(len) and self.__module__:
        return self.__name__
    if cls.__name__ == "method":
        return getattr, (self.__self__, self.__func__.__name__)
    if self is ... or self is NotImplemented:
        return repr(self)
    if cls.__module__ == "builtins" and cls not in (object, list, dict, complex) or cls.__module__ == "_collections":
        if cls.__name__ in ("generator", "module", "property", "function", "dict_keys", "dict_values", "dict_items", "mappingproxy"):
            raise TypeError(f"cannot pickle {cls.__name__!r} object")
        _unsupported(f"copying or pickling a {cls.__name__!r} object")
    copyreg = _import("copyreg")
    if protocol < 2:
        return copyreg._reduce_ex(self, protocol)
    if method := _special(self, "__getnewargs_ex__"):
        arguments, keywords = method()
    elif _class_attribute(cls, "__getnewargs__"):
        arguments, keywords = self.__getnewargs__(), None
    else:
        arguments, keywords = (_plain(self),) * isinstance(self, (int, float, complex, str, bytes, tuple)), None
    call = (copyreg.__newobj_ex__, (cls, arguments, keywords)) if keywords else (copyreg.__newobj__, (cls, *arguments))
    items = iter(self) if isinstance(self, list) else None
    return *call, self.__getstate__(), items, iter(self.items()) if isinstance(self, dict) else None


def _object_reduce_ex(self, protocol):
    if _class_attribute(_class_of(self), "__reduce__") is None:
        return _object_reduce(self, protocol)
    return self.__reduce__()
