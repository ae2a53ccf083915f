"""`itertools`. These are classes, for a generator could not go on after an exception as they do.

An item from `__next__` costs two calls. So `list` and its like call `_rest__` instead, if the class itself has one,
which appends all the items to a list, and may end by raising `StopIteration`.
"""

_native_iterator = _native("itertools.native")

_for_loops = _native("itertools.for_loops")
_with_slots = _native("records.instance")
_new = object.__new__
_ABSENT = object()
# The kinds of native iterator in itertools.rs. A class that may have one keeps it, or `None`, as `_inner__`.
_COUNT, _REPEAT, _CHAIN, _SLICE, _PAIRWISE, _PRODUCT, _COMBINATIONS, _MULTISETS, _PERMUTATIONS, _CYCLE = range(10)
# Each step checks all the sources, so a chain of more is not native.
_SOURCES_MAX = 8
_SEQUENCES = list, tuple, str, range
_INDEX_MAX = 2**63 - 1


class _Iterator:
    __c_slots__ = ()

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
    __c_slots__ = ("_state__", "_inner__")
    __has_inner__ = True

    def __new__(cls, start=0, step=1):
        self = _new(cls)
        for number in start, step:
            if not isinstance(number, (int, complex)) and not any([_special(number, it) for it in ("__index__", "__int__", "__float__")]):
                raise TypeError("a number is required")
        self._state__ = [+start if isinstance(start, int) and isinstance(step, int) and step == 1 else start, step]
        self._inner__ = _native_iterator(_COUNT, self._state__, ()) if type(start) is type(step) is int else None
        return self

    def __next__(self):
        number, step = state = self._state__
        state[0] = number + step
        return number

    def __repr__(self):
        number, step = self._state__
        step = "" if isinstance(step, int) and step == 1 else f", {_repr_text(step)}"
        return f"{type(self).__name__}({_repr_text(number)}{step})"


class _Native(_Iterator):
    __c_slots__ = ()

    def __next__(self):
        return next(self._inner__)


class repeat(_Native):
    __c_slots__ = ("_state__", "_inner__")
    __has_inner__ = True

    def __new__(cls, object, times=_ABSENT):
        self = _new(cls)
        self._state__ = [object, None if times is _ABSENT else len(range(times))]
        self._inner__ = _native_iterator(_REPEAT, self._state__, ())
        return self

    def __length_hint__(self):
        if self._state__[1] is None:
            raise TypeError("len() of unsized object")
        return self._state__[1]

    def __repr__(self):
        item, left = self._state__
        return f"{type(self).__name__}({_repr_text(item)}{'' if left is None else f', {left}'})"


class cycle(_Iterator):
    __c_slots__ = ("_source__", "_seen__", "_replayed__", "_inner__")
    __has_inner__ = True

    def __new__(cls, iterable, /):
        self = _new(cls)
        source = iter(iterable)
        self._inner__ = _native_iterator(_CYCLE, [None], (source,)) if type(iterable) in _SEQUENCES else None
        if self._inner__ is None:
            self._source__, self._seen__, self._replayed__ = source, [], None
        return self

    def __next__(self):
        if self._inner__ is not None:
            return next(self._inner__)
        seen = self._seen__
        if self._replayed__ is None:
            if (item := next(self._source__, _ABSENT)) is not _ABSENT:
                seen.append(item)
                return item
            self._source__, self._replayed__ = None, 0
        if not seen:
            raise StopIteration
        item, self._replayed__ = seen[self._replayed__], (self._replayed__ + 1) % len(seen)
        return item


class chain(_Iterator):
    __c_slots__ = ("_sources__", "_source__", "_inner__")
    __has_inner__ = True

    def __new__(cls, /, *iterables):
        self = _new(cls)
        self._sources__, self._source__, self._inner__ = iter(iterables), iter(()), None
        # An iterator over one of these can be made early, because nothing can tell.
        if 0 < len(iterables) <= _SOURCES_MAX and all([type(each) in _SEQUENCES for each in iterables]):
            self._inner__ = self._source__ = _native_iterator(_CHAIN, [0], [iter(each) for each in iterables])
            self._sources__ = iter(())
        return self

    @classmethod
    def from_iterable(cls, iterables, /):
        self = chain.__new__(cls)
        self._sources__ = iter(iterables)
        return self

    def __next__(self):
        while (item := next(self._source__, _ABSENT)) is _ABSENT:
            # If there is no next iterable, or it is not one, the chain ends for good.
            sources, self._sources__, self._source__ = self._sources__, iter(()), iter(())
            self._source__ = iter(next(sources))
            self._sources__ = sources
        return item


def _bounds(*given):
    span = slice(*[it if it is None or type(it) is int or _special(it, "__index__") is None else int(range(it).stop) for it in given])
    start, stop, step = bounds = span.start, span.stop, span.step
    for bound in bounds:
        if bound is not None and not (type(bound) is int and 0 <= bound <= _INDEX_MAX):
            raise ValueError("Indices for islice() must be None or an integer: 0 <= x <= sys.maxsize.")
    if step == 0:
        raise ValueError("Step for islice() must be a positive integer or None.")
    return start or 0, stop, step or 1


class islice(_Iterator):
    __c_slots__ = ("_source__", "_taken__", "_wanted__", "_stop__", "_step__", "_inner__")
    __has_inner__ = True

    def __new__(cls, iterable, first, /, *rest):
        self = _new(cls)
        if not rest and type(first) is int and 0 <= first <= _INDEX_MAX:
            start, stop, step = 0, first, 1
        else:
            start, stop, step = _bounds(first, *rest)
        source = iter(iterable)
        self._inner__ = _native_iterator(_SLICE, [0, start, stop, step], (source,))
        if self._inner__ is None:
            self._source__, self._taken__, self._wanted__, self._stop__, self._step__ = source, 0, start, stop, step
        return self

    def __next__(self):
        if self._inner__ is not None:
            return next(self._inner__)
        # Any exception ends it for good.
        source, self._source__ = self._source__, None
        if source is None:
            raise StopIteration
        while self._taken__ < self._wanted__:
            next(source)
            self._taken__ += 1
        if self._stop__ is not None and self._wanted__ >= self._stop__:
            raise StopIteration
        item = next(source)
        self._source__, self._taken__ = source, self._wanted__ + 1
        self._wanted__ += self._step__
        if self._stop__ is not None and self._wanted__ > self._stop__:
            self._wanted__ = self._stop__
        return item

    def _rest__(self, items):
        items.append(next(self))
        if self._inner__ is None and self._step__ == 1 and self._stop__ is not None:
            source, self._source__ = self._source__, None
            if left := self._stop__ - self._taken__:
                for item in _for_loops(source):
                    items.append(item)
                    if not (left := left - 1):
                        break
        while True:
            items.append(next(self))


class accumulate(_Iterator):
    __c_slots__ = ("_source__", "_function__", "_initial__", "_total__")

    def __new__(cls, iterable, func=None, *, initial=None):
        self = _new(cls)
        self._source__, self._function__, self._initial__, self._total__ = iter(iterable), func, initial, _ABSENT
        return self

    def __next__(self):
        if self._initial__ is not None:
            total, self._initial__ = self._initial__, None
        else:
            total = next(self._source__)
            if self._total__ is not _ABSENT:
                total = self._total__ + total if self._function__ is None else self._function__(self._total__, total)
        self._total__ = total
        return total


class _Mapped(_Iterator):
    __c_slots__ = ("_function__", "_source__", "_has_switched__")

    def __new__(cls, function, iterable, /):
        self = _new(cls)
        self._function__, self._source__, self._has_switched__ = function, iter(iterable), False
        return self


class starmap(_Mapped):
    __c_slots__ = ()

    def __next__(self):
        return self._function__(*next(self._source__))

    def _rest__(self, items):
        function = self._function__
        for arguments in _for_loops(self._source__):
            items.append(function(*arguments))


class filterfalse(_Mapped):
    __c_slots__ = ()

    def __next__(self):
        while True:
            item = next(self._source__)
            if not (item if self._function__ is None else self._function__(item)):
                return item

    def _rest__(self, items):
        function = self._function__
        for item in _for_loops(self._source__):
            if not (item if function is None else function(item)):
                items.append(item)


class takewhile(_Mapped):
    __c_slots__ = ()

    def __next__(self):
        if not self._has_switched__ and self._function__(item := next(self._source__)):
            return item
        self._has_switched__ = True
        raise StopIteration

    def _rest__(self, items):
        for item in () if self._has_switched__ else _for_loops(self._source__):
            if not self._function__(item):
                self._has_switched__ = True
                break
            items.append(item)


class dropwhile(_Mapped):
    __c_slots__ = ()

    def __next__(self):
        item = next(self._source__)
        while not self._has_switched__ and self._function__(item):
            item = next(self._source__)
        self._has_switched__ = True
        return item


class compress(_Iterator):
    __c_slots__ = ("_pairs__",)

    def __new__(cls, data, selectors):
        self = _new(cls)
        self._pairs__ = zip(data, selectors)
        return self

    def __next__(self):
        for item, is_selected in self._pairs__:
            if is_selected:
                return item
        raise StopIteration


class pairwise(_Iterator):
    __c_slots__ = ("_source__", "_last__", "_inner__")
    __has_inner__ = True

    def __new__(cls, iterable, /):
        self = _new(cls)
        self._source__, self._last__ = iter(iterable), _ABSENT
        self._inner__ = _native_iterator(_PAIRWISE, [], (self._source__,))
        if self._inner__ is not None:
            self._source__ = None
        return self

    def __next__(self):
        if self._inner__ is not None:
            return next(self._inner__)
        # The source may advance this very iterator, and any exception ends it for good.
        try:
            if self._last__ is _ABSENT:
                self._last__ = next(self._source__)
            first, self._last__ = self._last__, next(self._source__)
        except BaseException:
            self._source__, self._last__ = iter(()), _ABSENT
            raise
        return first, self._last__


class zip_longest(_Iterator):
    __c_slots__ = ("_sources__", "_fill__")

    def __new__(cls, /, *iterables, fillvalue=None):
        self = _new(cls)
        self._sources__, self._fill__ = [iter(each) for each in iterables], fillvalue
        return self

    def __next__(self):
        sources, self._sources__ = self._sources__, []
        row, has_item = [], False
        for index, source in enumerate(sources):
            item = _ABSENT if source is None else next(source, _ABSENT)
            if item is _ABSENT:
                sources[index], item = None, self._fill__
            else:
                has_item = True
            row.append(item)
        if not has_item:
            raise StopIteration
        self._sources__ = sources
        return tuple(row)


class groupby(_Iterator):
    __c_slots__ = ("_source__", "_function__", "_item__", "_key__", "_group_key__", "_group__")

    def __new__(cls, iterable, key=None):
        self = _new(cls)
        self._source__, self._function__ = iter(iterable), key
        self._item__ = self._key__ = self._group_key__ = _ABSENT
        # The number of the current group. Holding the group itself would make a cycle, which would keep the source open.
        self._group__ = 0
        return self

    def _advance__(self):
        item = next(self._source__)
        self._key__ = item if self._function__ is None else self._function__(item)
        self._item__ = item

    def __next__(self):
        self._group__ += 1
        while self._key__ is _ABSENT or self._group_key__ is not _ABSENT and _same(self._group_key__, self._key__):
            self._advance__()
        self._group_key__ = self._key__
        return self._key__, _with_slots(_grouper, {"_parent__": self, "_number__": self._group__})


def _same(left, right):
    return left is right or left == right


class _grouper(_Iterator):
    __c_slots__ = ("_parent__", "_number__")

    def __new__(cls, parent):
        self = _new(cls)
        self._parent__, self._number__ = parent, parent._group__
        return self

    def _end__(self):
        """Its shortcut declines unless `__next__` would just raise `StopIteration`, which spares a loop that exception."""

    def __next__(self):
        parent = self._parent__
        if parent._group__ != self._number__:
            raise StopIteration
        if parent._item__ is _ABSENT:
            item, function = next(parent._source__), parent._function__
            key = item if function is None else function(item)
            if key is parent._group_key__ and parent._item__ is _ABSENT:
                return item
            parent._key__, parent._item__ = key, item
        if not (parent._group_key__ is parent._key__ or parent._group_key__ == parent._key__):
            raise StopIteration
        item = parent._item__
        parent._item__ = parent._key__ = _ABSENT
        return item


class _tee(_Iterator):
    __c_slots__ = ("_source__", "_link__", "__weakref__")

    def __new__(cls, source, link):
        self = _new(cls)
        # A link is `[]` at first, `[None]` while it is being read, and then `[item, next link]`.
        self._source__, self._link__ = source, link
        return self

    def __next__(self):
        link = self._link__
        if len(link) < 2:
            if link:
                raise RuntimeError("cannot re-enter the tee iterator")
            link.append(None)
            try:
                item = next(self._source__)
            finally:
                link.pop()
            link += item, []
        item, self._link__ = link
        return item


def tee(iterable, n=2, /):
    if not _count(n, "n"):
        return ()
    source = iter(iterable)
    first = source if type(source) is _tee else _tee(source, [])
    return (first, *[_tee(first._source__, first._link__) for _ in range(n - 1)])


def _selections(kind, pools, indices):
    """`indices` are those of the first tuple, or `None` if there is none."""
    return _native_iterator(kind, [] if indices is None else [tuple(pools), *indices], ())


class product(_Native):
    __c_slots__ = ("_inner__",)
    __has_inner__ = True

    def __new__(cls, /, *iterables, repeat=1):
        self = _new(cls)
        repeat = _count(repeat, "repeat argument")
        pools = [tuple(each) for each in iterables] * repeat if repeat else []
        self._inner__ = _selections(_PRODUCT, pools, [0] * len(pools) if all(pools) else None)
        return self


class combinations(_Native):
    __c_slots__ = ("_inner__",)
    __has_inner__ = True

    def __new__(cls, iterable, r):
        self = _new(cls)
        pool, r = tuple(iterable), _count(r, "r")
        self._inner__ = _selections(_COMBINATIONS, [pool] * min(r, len(pool)), range(r) if r <= len(pool) else None)
        return self


class combinations_with_replacement(_Native):
    __c_slots__ = ("_inner__",)
    __has_inner__ = True

    def __new__(cls, iterable, r):
        self = _new(cls)
        pool, r = tuple(iterable), _count(r, "r")
        self._inner__ = _selections(_MULTISETS, [pool] * r, [0] * r if pool or not r else None)
        return self


class permutations(_Native):
    __c_slots__ = ("_inner__",)
    __has_inner__ = True

    def __new__(cls, iterable, r=None):
        self = _new(cls)
        pool = tuple(iterable)
        r = len(pool) if r is None else _count(r, "r")
        self._inner__ = _selections(_PERMUTATIONS, [pool] * min(r, len(pool)), range(r) if r <= len(pool) else None)
        return self
