"""`_functools`."""

__name__ = "functools"

_ABSENT = object()


def reduce(function, iterable, result=_ABSENT, /):
    for item in iterable:
        result = item if result is _ABSENT else function(result, item)
    if result is _ABSENT:
        raise TypeError("reduce() of empty iterable with no initial value")
    return result


class partial:
    __c_slots__ = ("_parts__", "__dict__", "__weakref__")
    __class_getitem__ = classmethod(_GenericAlias)

    def __new__(cls, function, /, *args, **keywords):
        if not callable(function):
            raise TypeError("the first argument must be callable")
        if isinstance(function, partial) and type(function).__call__ is partial.__call__ and not function.__dict__:
            function, earlier, earlier_keywords = function._parts__
            args, keywords = earlier + args, earlier_keywords | keywords
        self = object.__new__(cls)
        object.__setattr__(self, "_parts__", (function, args, keywords))
        return self

    func = property(lambda self: self._parts__[0])
    args = property(lambda self: self._parts__[1])
    keywords = property(lambda self: self._parts__[2])

    def __reduce__(self):
        return type(self), (self.func,), (*self._parts__, self.__dict__ or None)

    def __setstate__(self, state):
        if not (isinstance(state, tuple) and len(state) == 4 and callable(state[0]) and isinstance(state[1], tuple)
                and isinstance(state[2], dict | None)):
            raise TypeError("invalid partial state")
        keywords = state[2] if type(state[2]) is dict else dict(state[2] or {})
        self._parts__, self.__dict__ = (state[0], tuple(state[1]), keywords), dict(state[3] or {})

    def __call__(self, /, *args, **keywords):
        function, earlier, earlier_keywords = self._parts__
        return function(*earlier, *args, **(earlier_keywords | keywords))

    def __repr__(self):
        if _is_active(partial.__repr__, self):
            return "..."
        function, args, keywords = self._parts__
        shown = [*map(repr, (function, *args)), *[f"{_str_text(name)}={_repr_text(value)}" for name, value in keywords.items()]]
        return f"{'functools.partial' if type(self) is partial else type(self).__name__}({', '.join(shown)})"


class _KeyWrapper:
    __c_slots__ = ("_compare", "obj")

    def __init__(self, compare, obj):
        self._compare = compare
        self.obj = obj

    def _against(self, other):
        if type(other) is not _KeyWrapper:
            raise TypeError("other argument must be K instance")
        return self._compare(self.obj, other.obj)

    def __lt__(self, other):
        return self._against(other) < 0

    def __le__(self, other):
        return self._against(other) <= 0

    def __gt__(self, other):
        return self._against(other) > 0

    def __ge__(self, other):
        return self._against(other) >= 0

    def __eq__(self, other):
        return self._against(other) == 0


def cmp_to_key(mycmp):
    return partial(_KeyWrapper, mycmp)


class _lru_cache_wrapper:
    # `cache_hit` in shortcuts.rs answers most calls without running `__call__`.
    __is_cache__ = True
    __c_slots__ = ("_parts__", "_info_class__", "__dict__", "__weakref__")

    def __init__(self, function, maxsize, typed, info_class):
        self._info_class__ = info_class
        # The entries, with the least recently used first; and the numbers of hits and misses.
        self._parts__ = (function, maxsize and int(maxsize), typed, {}, [0, 0])

    def __call__(self, /, *args, **keywords):
        function, maxsize, typed, entries, counts = self._parts__
        if maxsize == 0:
            counts[1] += 1
            return function(*args, **keywords)
        key = (*args, _ABSENT, *keywords.items()) if keywords else args
        if typed:
            key = (*key, *map(type, args), *map(type, keywords.values()))
        elif len(key) == 1 and type(key[0]) in (int, str):
            key = key[0]
        if key in entries:
            counts[0] += 1
            if maxsize is not None:
                entries[key] = entries.pop(key)
            return entries[key]
        counts[1] += 1
        result = function(*args, **keywords)
        if maxsize is None:
            entries[key] = result
        elif key not in entries:
            if len(entries) >= maxsize:
                del entries[next(iter(entries))]
            entries[key] = result
        return result

    def __get__(self, instance, owner=None):
        return self if instance is None else _method(self, instance)

    def __copy__(self):
        return self

    # In a message it is a function like any other, whatever it has cached.
    __canonical__ = __copy__

    def __deepcopy__(self, memo):
        return self

    def cache_info(self):
        _, maxsize, _, entries, counts = self._parts__
        return self._info_class__(*counts, maxsize, len(entries))

    def cache_clear(self):
        self._parts__[3].clear()
        self._parts__[4][:] = [0, 0]

    def __reduce__(self):
        return self.__qualname__
