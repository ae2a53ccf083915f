"""`itertools`. These are classes, for a generator could not go on after an exception as they do."""

_native_iterator = _native("itertools.native")

_ABSENT = object()
# The kinds of native iterator in itertools.rs. A class that may have one keeps it, or `None`, as `_inner`.
_COUNT, _REPEAT, _CHAIN, _SLICE, _PAIRWISE, _PRODUCT, _COMBINATIONS, _MULTISETS, _PERMUTATIONS = range(9)
# Each step checks all the sources, so a chain of more is not native.
_SOURCES_MAX = 8


class _Iterator:
    def __iter__(self):
        return self

    def __reduce__(self, *state):
        _unsupported(f"copying or pickling an `itertools.{type(self).__name__}`")

    __setstate__ = __reduce__


def _count(number, name):
    number = range(number).stop
    if number < 0:
        raise ValueError(f"{name} cannot be negative")
    return number


class count(_Iterator):
    __has_inner__ = True

    def __init__(self, start=0, step=1):
        for number in start, step:
            if not isinstance(number, complex) and not any([_special(number, it) for it in ("__index__", "__int__", "__float__")]):
                raise TypeError("a number is required")
        self._state = [+start if isinstance(start, int) and isinstance(step, int) and step == 1 else start, step]
        self._inner = _native_iterator(_COUNT, self._state, ()) if type(start) is type(step) is int else None

    def __next__(self):
        number, step = state = self._state
        state[0] = number + step
        return number

    def __repr__(self):
        number, step = self._state
        step = "" if isinstance(step, int) and step == 1 else f", {step!r}"
        return f"{type(self).__name__}({number!r}{step})"


class _Native(_Iterator):
    def __next__(self):
        return next(self._inner)


class repeat(_Native):
    __has_inner__ = True

    def __init__(self, object, times=_ABSENT):
        self._state = [object, None if times is _ABSENT else len(range(times))]
        self._inner = _native_iterator(_REPEAT, self._state, ())

    def __length_hint__(self):
        if self._state[1] is None:
            raise TypeError("len() of unsized object")
        return self._state[1]

    def __repr__(self):
        item, left = self._state
        return f"{type(self).__name__}({item!r}{'' if left is None else f', {left}'})"


class cycle(_Iterator):
    def __init__(self, iterable, /):
        self._source = iter(iterable)
        self._seen = []
        self._is_replaying = False

    def __next__(self):
        item = next(self._source, _ABSENT)
        if item is _ABSENT:
            self._source, self._is_replaying = iter(self._seen), True
            return next(self._source)
        if not self._is_replaying:
            self._seen.append(item)
        return item


class chain(_Iterator):
    __has_inner__ = True

    def __init__(self, /, *iterables):
        self._sources, self._source, self._inner = iter(iterables), iter(()), None
        # An iterator over one of these can be made early, because nothing can tell.
        if 0 < len(iterables) <= _SOURCES_MAX and all([type(each) in (list, tuple, str, range) for each in iterables]):
            self._inner = self._source = _native_iterator(_CHAIN, [0], [iter(each) for each in iterables])
            self._sources = iter(())

    @classmethod
    def from_iterable(cls, iterables, /):
        self = cls()
        self._sources = iter(iterables)
        return self

    def __next__(self):
        while (item := next(self._source, _ABSENT)) is _ABSENT:
            # If there is no next iterable, or it is not one, the chain ends for good.
            sources, self._sources, self._source = self._sources, iter(()), iter(())
            self._source = iter(next(sources))
            self._sources = sources
        return item


class islice(_Iterator):
    __has_inner__ = True

    def __init__(self, iterable, first, /, *rest):
        span = slice(first, *rest)
        for bound in span.start, span.stop, span.step:
            if bound is not None and not (isinstance(bound, int) and 0 <= bound < 2**63):
                raise ValueError("Indices for islice() must be None or an integer: 0 <= x <= sys.maxsize.")
        if span.step == 0:
            raise ValueError("Step for islice() must be a positive integer or None.")
        # A generator is closed when this is dropped, so it must still be found here after the end.
        self._source = self._given = iter(iterable)
        self._taken, self._wanted, self._stop, self._step = 0, span.start or 0, span.stop, span.step or 1
        state = [0, int(self._wanted), None if span.stop is None else int(span.stop), int(self._step)]
        self._inner = _native_iterator(_SLICE, state, (self._source,))

    def __next__(self):
        if self._inner is not None:
            return next(self._inner)
        # Any exception ends it for good.
        source, self._source = self._source, iter(())
        for _ in range(self._wanted - self._taken):
            next(source)
        if self._stop is not None and self._wanted >= self._stop:
            raise StopIteration
        item = next(source)
        self._source, self._taken = source, self._wanted + 1
        self._wanted += self._step
        if self._stop is not None and self._wanted > self._stop:
            self._wanted = self._stop
        return item


class accumulate(_Iterator):
    def __init__(self, iterable, func=None, *, initial=None):
        self._source, self._function, self._initial, self._total = iter(iterable), func, initial, _ABSENT

    def __next__(self):
        if self._initial is not None:
            total, self._initial = self._initial, None
        else:
            total = next(self._source)
            if self._total is not _ABSENT:
                total = self._total + total if self._function is None else self._function(self._total, total)
        self._total = total
        return total


class _Mapped(_Iterator):
    def __init__(self, function, iterable, /):
        self._function, self._source, self._has_switched = function, iter(iterable), False


class starmap(_Mapped):
    def __next__(self):
        return self._function(*next(self._source))


class filterfalse(_Mapped):
    def __next__(self):
        while True:
            item = next(self._source)
            if not (item if self._function is None else self._function(item)):
                return item


class takewhile(_Mapped):
    def __next__(self):
        if not self._has_switched and self._function(item := next(self._source)):
            return item
        self._has_switched = True
        raise StopIteration


class dropwhile(_Mapped):
    def __next__(self):
        item = next(self._source)
        while not self._has_switched and self._function(item):
            item = next(self._source)
        self._has_switched = True
        return item


class compress(_Iterator):
    def __init__(self, data, selectors):
        self._pairs = zip(data, selectors)

    def __next__(self):
        while True:
            item, is_selected = next(self._pairs)
            if is_selected:
                return item


class pairwise(_Iterator):
    __has_inner__ = True

    def __init__(self, iterable, /):
        self._source, self._last = iter(iterable), _ABSENT
        self._inner = _native_iterator(_PAIRWISE, [], (self._source,))

    def __next__(self):
        if self._inner is not None:
            return next(self._inner)
        source, self._source = self._source, iter(())
        first = next(source) if self._last is _ABSENT else self._last
        self._last = next(source)
        self._source = source
        return first, self._last


class zip_longest(_Iterator):
    def __init__(self, /, *iterables, fillvalue=None):
        self._sources, self._fill = [iter(each) for each in iterables], fillvalue

    def __next__(self):
        sources, self._sources = self._sources, []
        row = []
        for index, source in enumerate(sources):
            item = _ABSENT if source is None else next(source, _ABSENT)
            if item is _ABSENT:
                sources[index], item = None, self._fill
            row.append(item)
        if all([source is None for source in sources]):
            raise StopIteration
        self._sources = sources
        return tuple(row)


class groupby(_Iterator):
    def __init__(self, iterable, key=None):
        self._source, self._function = iter(iterable), key
        self._item = self._key = self._group_key = _ABSENT
        self._group = None

    def _advance(self):
        item = next(self._source)
        self._key = item if self._function is None else self._function(item)
        self._item = item

    def __next__(self):
        self._group = None
        while self._key is _ABSENT or self._group_key is not _ABSENT and _same(self._group_key, self._key):
            self._advance()
        self._group_key = self._key
        self._group = _grouper(self)
        return self._key, self._group


def _same(left, right):
    return left is right or left == right


class _grouper(_Iterator):
    def __init__(self, parent):
        self._parent = parent

    def __next__(self):
        parent = self._parent
        if parent._group is not self:
            raise StopIteration
        if parent._item is _ABSENT:
            parent._advance()
        if not _same(parent._group_key, parent._key):
            raise StopIteration
        item = parent._item
        parent._item = parent._key = _ABSENT
        return item


class _tee(_Iterator):
    def __init__(self, source, link):
        # A link is `[]` until it has been read, and then `[item, next link]`.
        self._source, self._link = source, link

    def __next__(self):
        link = self._link
        if not link:
            link += next(self._source), []
        item, self._link = link
        return item


def tee(iterable, n=2, /):
    if not _count(n, "n"):
        return ()
    source = iter(iterable)
    first = source if type(source) is _tee else _tee(source, [])
    return (first, *[_tee(first._source, first._link) for _ in range(n - 1)])


def _selections(kind, pools, indices):
    """`indices` are those of the first tuple, or `None` if there is none."""
    return _native_iterator(kind, [] if indices is None else [tuple(pools), *indices], ())


class product(_Native):
    __has_inner__ = True

    def __init__(self, /, *iterables, repeat=1):
        repeat = _count(repeat, "repeat argument")
        pools = [tuple(each) for each in iterables] * repeat if repeat else []
        self._inner = _selections(_PRODUCT, pools, [0] * len(pools) if all(pools) else None)


class combinations(_Native):
    __has_inner__ = True

    def __init__(self, iterable, r):
        pool, r = tuple(iterable), _count(r, "r")
        self._inner = _selections(_COMBINATIONS, [pool] * min(r, len(pool)), range(r) if r <= len(pool) else None)


class combinations_with_replacement(_Native):
    __has_inner__ = True

    def __init__(self, iterable, r):
        pool, r = tuple(iterable), _count(r, "r")
        self._inner = _selections(_MULTISETS, [pool] * r, [0] * r if pool or not r else None)


class permutations(_Native):
    __has_inner__ = True

    def __init__(self, iterable, r=None):
        pool = tuple(iterable)
        r = len(pool) if r is None else _count(r, "r")
        self._inner = _selections(_PERMUTATIONS, [pool] * min(r, len(pool)), range(r) if r <= len(pool) else None)
