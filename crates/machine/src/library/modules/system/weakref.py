"""`_weakref`. A reference keeps its object in a box, which is a tuple that starts with "<weak>".

It is emptied when the program uses the reference, if nothing else holds the object by then.
CPython has one reference without a callback to each object. Here there are several, and `is` and `id` take them for one.
"""

__name__ = "weakref"

_TIDYING = ("weakref", "_weakrefset", "_threading_local", "logging")


def expire(references):
    """Empties those of the weak references in a set or a dict whose objects have ended."""
    # An entry that goes may have been the last holder of another's object.
    while any([_expire(*each) for each in _unheld(references)]):
        pass


def refuse_callback():
    if _is_called_by_own_code():
        _unsupported("a callback for the end of an object, as in `weakref.finalize`,")


def watch(reference):
    """Makes the reference's callback run as soon as its object ends."""
    key = id(reference._box__[1])
    _awaited[key] = boxes = _awaited.pop(key, [])
    boxes.append(("<weak>", reference))
    _watch_for_end(reference._box__[1])


def finalizers_left(is_main):
    """Those that run at the end of this agent. The top levels' are left to `main`."""
    registry = _modules["weakref"].finalize._registry if "weakref" in _modules else {}
    makers = (_current_agent(), None) if is_main else (_current_agent(),)
    return [each for each, info in registry.items() if info.atexit and info.weakref._made__[0] in makers]


def bequeath(maker, heir):
    """Gives an agent's callbacks to another. They are the latest."""
    for boxes in reversed(_awaited.values()):
        own = [reference for _, reference in boxes if reference._made__[0] == maker]
        if not own:
            break
        for reference in own:
            reference._made__ = heir, reference._made__[1]


def _is_ours(reference):
    """Another agent's callback is left to that agent, unless it is a caller that shares our heap."""
    return reference._made__[0] in (None, *_native("agent.handles")())


def _unheld(references):
    return _unheld_references(references) or ()


def _has_ended(reference):
    unheld = _unheld(reference._box__)
    return bool(unheld) and _can_end(reference, unheld[0][1])


def _can_end(reference, is_freed_by_counting):
    collections = reference._made__[1]
    # The object's holder may have stayed behind with the agent that made the reference.
    if not _is_ours(reference):
        return _is_called_by_own_code() and _unsupported("another agent's weak reference to an object that nothing else holds")
    if is_freed_by_counting or collections < _collector["runs"]:
        return True
    # A box of three items holds its object like any tuple, which spares the next search. `gc.collect` shortens it.
    reference._box__ += (None,)
    _collector["spared"].append(reference)
    return False


def _expire(reference, is_freed_by_counting):
    if reference._box__[1] is None or not _can_end(reference, is_freed_by_counting):
        return False
    if reference.__callback__ is None:
        _slots_of(reference)["_ended__"] = id(reference._box__[1])
    callback, reference._box__, reference.__callback__ = reference.__callback__, ("<weak>", None), None
    if callback is not None:
        callback(reference)
    return True


def _follow(reference):
    for _, is_freed_by_counting in _unheld(reference._box__):
        if is_freed_by_counting and reference.__callback__ is not None and not _collector["is_running"]:
            _check_callbacks()
        _expire(reference, is_freed_by_counting)
    return reference._box__[1]


def _current_agent():
    return None if _is_building() else _native("agent.me")()


def _remove_dead_weakref(table, key, /):
    if key in table and table[key]._box__[1] is None:
        del table[key]


def _check(value):
    cls = _class_of(value)
    if cls.__module__ == "builtins":
        is_allowed = callable(value) or cls.__name__ in ("set", "frozenset", "generator", "module", "memoryview")
    else:
        own = [each for each in _mro(cls) if each.__module__ != "builtins"]
        is_allowed = not issubclass(cls, (int, bytes, tuple)) and (isinstance(value, (type, set, frozenset)) or any(
            [not _has_slots(table := _class_table(each)) or "__weakref__" in _slot_names(table) or each.__name__ == "deque" for each in own]))
    if not is_allowed:
        raise TypeError(f"cannot create weak reference to {cls.__name__!r} object")
    return value


class ReferenceType:
    __c_slots__ = ("_box__", "_made__", "_hash__", "__callback__")
    __class_getitem__ = classmethod(_GenericAlias)
    _is_shared__ = True  # The machine looks for this, which no subclass and no earlier release has of its own.

    def __new__(cls, value, callback=None, /, **_):
        self = object.__new__(cls)
        # Of the standard library's callbacks, only a finalizer does more than tidy a table.
        is_awaited = callback is not None and (getattr(callback, "__module__", None) not in _TIDYING or hasattr(callback, "detach"))
        if is_awaited:
            refuse_callback()
        self._box__, self.__callback__ = ("<weak>", _check(value)), callback
        self._made__, self._hash__ = (_current_agent(), _collector["runs"]), None
        if is_awaited:
            watch(self)
        return self

    def __init__(self, value, callback=None, /):
        pass

    def __call__(self):
        return _follow(self)

    def _call_back__(self, has_ended):
        if _is_ours(self):
            _expire(self, True) if has_ended else _follow(self)

    def __hash__(self):
        if self._hash__ is None:
            if (value := self._box__[1]) is None:
                raise TypeError("weak object has gone away")
            self._hash__ = hash(value)
        return self._hash__

    def __eq__(self, other):
        if not isinstance(other, ReferenceType):
            return NotImplemented
        if self._box__[1] is None or other._box__[1] is None:
            return self is other
        if self._box__[1] is not other._box__[1] and (_has_ended(self) or _has_ended(other)):
            return False
        return self._box__[1] == other._box__[1]

    def __repr__(self):
        return "<weakref; dead>" if _follow(self) is None else f"<weakref to {type(self._box__[1]).__name__!r}>"


def _target(proxy):
    if not issubclass(_class_of(proxy), ProxyType):
        return proxy
    if (value := _follow(object.__getattribute__(proxy, "_reference__"))) is None:
        raise ReferenceError("weakly-referenced object no longer exists")
    return value


class ProxyType:
    __hash__ = None

    def __init__(self, value):
        object.__setattr__(self, "_reference__", ReferenceType(value))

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


for _name in ("str next getitem setitem delitem eq ne lt le gt ge neg pos abs invert int float index add radd sub rsub mul rmul truediv rtruediv "
              "floordiv rfloordiv mod rmod pow rpow matmul rmatmul and rand or ror xor rxor lshift rshift").split():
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
