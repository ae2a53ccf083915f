"""`functools`."""

from _records import namedtuple as _namedtuple

_namespace = _native("records.namespace")

_ABSENT = object()
WRAPPER_ASSIGNMENTS = ("__module__", "__name__", "__qualname__", "__doc__", "__annotations__")
WRAPPER_UPDATES = ("__dict__",)


def reduce(function, iterable, result=_ABSENT, /):
    for item in iterable:
        result = item if result is _ABSENT else function(result, item)
    if result is _ABSENT:
        raise TypeError("reduce() of empty iterable with no initial value")
    return result


class partial:
    def __new__(cls, function, /, *args, **keywords):
        if not callable(function):
            raise TypeError("the first argument must be callable")
        if type(function) is partial and cls is partial and len(_namespace(function)) == 1:
            function, earlier, earlier_keywords = function._parts
            args, keywords = earlier + args, earlier_keywords | keywords
        self = object.__new__(cls)
        self._parts = (function, args, keywords)
        return self

    func = property(lambda self: self._parts[0])
    args = property(lambda self: self._parts[1])
    keywords = property(lambda self: self._parts[2])

    def __call__(self, /, *args, **keywords):
        function, earlier, earlier_keywords = self._parts
        return function(*earlier, *args, **(earlier_keywords | keywords))

    def __repr__(self):
        function, args, keywords = self._parts
        shown = [*map(repr, (function, *args)), *[f"{name}={value!r}" for name, value in keywords.items()]]
        return f"{'functools.partial' if type(self) is partial else type(self).__name__}({', '.join(shown)})"


def update_wrapper(wrapper, wrapped, assigned=WRAPPER_ASSIGNMENTS, updated=WRAPPER_UPDATES):
    for name in assigned:
        if hasattr(wrapped, name):
            setattr(wrapper, name, getattr(wrapped, name))
    for name in updated:
        if name != "__dict__" or isinstance(wrapped, type):
            _unsupported(f"updating {name} of a wrapper from a {type(wrapped).__name__!r}")
        for attribute, value in _namespace(wrapped).items():
            if attribute not in WRAPPER_ASSIGNMENTS and attribute != "_parts":
                setattr(wrapper, attribute, value)
    wrapper.__wrapped__ = wrapped
    return wrapper


def wraps(wrapped, assigned=WRAPPER_ASSIGNMENTS, updated=WRAPPER_UPDATES):
    return partial(update_wrapper, wrapped=wrapped, assigned=assigned, updated=updated)


def _derived(name, root):
    is_same_direction = name[2] == root[2]
    is_strict, root_is_strict = name[3] == "t", root[3] == "t"

    def compare(self, other):
        verdict = getattr(type(self), root)(self, other)
        if verdict is NotImplemented:
            return verdict
        if not is_same_direction:
            verdict = not verdict
            if is_strict != root_is_strict:
                return verdict
        return verdict and self != other if is_strict else verdict or self == other

    compare.__name__ = name
    return compare


def total_ordering(cls):
    names = ("__lt__", "__le__", "__gt__", "__ge__")
    defined = [name for name in names if any(name in _namespace(each) for each in cls.__mro__)]
    if issubclass(cls, (int, float, str, bytes, list, tuple, dict, set, frozenset)):
        return cls
    if not defined:
        raise ValueError("must define at least one ordering operation: < > <= >=")
    for name in names:
        if name not in defined:
            setattr(cls, name, _derived(name, defined[0]))
    return cls


class _KeyWrapper:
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


_CacheInfo = _namedtuple("CacheInfo", ["hits", "misses", "maxsize", "currsize"])


class _lru_cache_wrapper:
    def __init__(self, function, maxsize, typed):
        # The entries, with the least recently used first; and the numbers of hits and misses.
        self._parts = (function, maxsize, typed, {}, [0, 0])

    def __call__(self, /, *args, **keywords):
        function, maxsize, typed, entries, counts = self._parts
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
        return self if instance is None else _bound_cache(self, instance)

    def __copy__(self):
        return self

    def __deepcopy__(self, memo):
        return self

    def cache_info(self):
        _, maxsize, _, entries, counts = self._parts
        return _CacheInfo(*counts, maxsize, len(entries))

    def cache_clear(self):
        self._parts[3].clear()
        self._parts[4][:] = [0, 0]

    def cache_parameters(self):
        return {"maxsize": self._parts[1], "typed": self._parts[2]}


class _bound_cache:
    __stand_in__ = True

    def __init__(self, function, instance):
        self.__func__, self.__self__ = function, instance

    def __call__(self, /, *args, **keywords):
        return self.__func__(self.__self__, *args, **keywords)

    def __getattr__(self, name):
        return getattr(self.__func__, name)

    def __eq__(self, other):
        return type(other) is _bound_cache and self.__func__ is other.__func__ and self.__self__ is other.__self__


def lru_cache(maxsize=128, typed=False):
    if isinstance(maxsize, int):
        maxsize = max(maxsize, 0)
    elif callable(maxsize) and isinstance(typed, bool):
        return lru_cache(128, typed)(maxsize)
    elif maxsize is not None:
        raise TypeError("Expected first argument to be an integer, a callable, or None")

    def decorating_function(function):
        if not callable(function):
            raise TypeError("the first argument must be callable")
        return update_wrapper(_lru_cache_wrapper(function, maxsize, typed), function)

    return decorating_function


def cache(function, /):
    return lru_cache(None)(function)
