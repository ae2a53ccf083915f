"""`_weakref`, as it is in a process that never collects garbage: a weak reference keeps its object alive.

Where the program's own code could notice that, it is `Unsupported`. The machine knows a tuple that starts with "<weak>".
"""

__name__ = "weakref"
# Each check searches the agent's memory. A program that follows references in a loop can afford only so much of that.
_work_left = 10_000_000


def check_held(references):
    if _is_called_by_own_code() and not _are_held(list(references))[0]:
        _unsupported("a weak reference to an object that nothing else holds")


def refuse_callback():
    if _is_called_by_own_code():
        _unsupported("a callback for the end of an object, as in `weakref.finalize`,")


def _follow(reference):
    global _work_left
    if _work_left > 0 and _is_called_by_own_code():
        is_held, work = _are_held([reference])
        _work_left -= work + 100
        if not is_held:
            _expire(reference)
    return object.__getattribute__(reference, "_box")[1]


def _expire(reference):
    """An entry of a `WeakValueDictionary` is gone, unless its object's holder may have stayed behind with another agent."""
    if _class_of(reference).__name__ != "KeyedRef" or reference._maker__ != _current_agent():
        _unsupported("a weak reference to an object that nothing else holds")
    reference._box = ("<weak>", None)
    reference.__callback__(reference)


def _current_agent():
    return None if _is_building() else _native("agent.me")()


def _remove_dead_weakref(table, key, /):
    if key in table and table[key]._referent is None:
        del table[key]


def _check(value):
    cls = _class_of(value)
    if cls.__module__ == "builtins":
        is_allowed = callable(value) or cls.__name__ in ("set", "frozenset", "generator", "module", "memoryview")
    else:
        own = [each for each in _mro(cls) if each.__module__ != "builtins"]
        is_allowed = not issubclass(cls, (int, bytes, tuple)) and (isinstance(value, (type, set, frozenset)) or any(
            [not _class_defines(each, "__slots__") or "__weakref__" in each.__slots__ or each.__name__ == "deque" for each in own]))
    if not is_allowed:
        raise TypeError(f"cannot create weak reference to {cls.__name__!r} object")
    return value


class ReferenceType:
    __slots__ = ("_box", "_maker__", "__callback__")
    _referent = property(lambda self: self._box[1])
    __class_getitem__ = classmethod(_GenericAlias)

    def __new__(cls, value, callback=None, /, **_):
        self = object.__new__(cls)
        if callback is not None and getattr(callback, "__module__", None) not in ("weakref", "_weakrefset"):
            refuse_callback()
        self._box, self.__callback__ = ("<weak>", _check(value)), callback
        if cls.__name__ == "KeyedRef":
            self._maker__ = _current_agent()
        return self

    def __init__(self, value, callback=None, /):
        pass

    def __call__(self):
        return _follow(self)

    def __hash__(self):
        return hash(self._referent)

    def __eq__(self, other):
        return self._referent == other._referent if isinstance(other, ReferenceType) else NotImplemented

    def __repr__(self):
        return f"<weakref to {type(self._referent).__name__!r}>"


def _target(proxy):
    return _follow(proxy) if issubclass(_class_of(proxy), ProxyType) else proxy


class ProxyType:
    __hash__ = None

    def __init__(self, value):
        object.__setattr__(self, "_box", ("<weak>", _check(value)))

    def __getattribute__(self, name):
        return getattr(_target(self), name)

    def __setattr__(self, name, value):
        setattr(_target(self), name, value)

    def __delattr__(self, name):
        delattr(_target(self), name)

    def __bool__(self):
        return bool(_target(self))

    def __len__(self):
        return len(_target(self))

    def __iter__(self):
        return iter(_target(self))

    def __contains__(self, item):
        return item in _target(self)


def _forward(name):
    def method(self, /, *others):
        if (found := _special(_target(self), name)) is None:
            _unsupported(f"`{name}` of a proxy whose object lacks it")
        return found(*map(_target, others))

    return method


for _name in "str next getitem setitem delitem eq ne lt le gt ge add radd sub rsub mul rmul truediv neg int float index".split():
    setattr(ProxyType, f"__{_name}__", _forward(f"__{_name}__"))


class CallableProxyType(ProxyType):
    def __call__(self, /, *args, **keywords):
        return _target(self)(*args, **keywords)


def proxy(value, callback=None, /):
    if callback is not None:
        refuse_callback()
    return CallableProxyType(value) if callable(value) else ProxyType(value)


def getweakrefs(*_):
    _unsupported("listing the weak references to an object")


ref = ReferenceType
getweakrefcount = getweakrefs
