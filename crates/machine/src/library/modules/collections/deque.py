# `deque`, over a list that ring.rs lays out.

_push = _native("object._deque_append")
_push_left = _native("object._deque_appendleft")
_pop = _native("object._deque_pop")
_pop_left = _native("object._deque_popleft")
_iterator = _native("ring.forwards")
_reverse_iterator = _native("ring.backwards")
_slot = _native("ring.slot")
_items = _native("ring.items")
_rotate = _native("ring.rotate")

_LENGTH, _VERSION, _MAXLEN, _HEAD = range(4)


def _refill(ring, items):
    ring[:] = [len(items), ring[_VERSION] + 1, ring[_MAXLEN], 0, *items]


def _forwards(ring, version, start, stop):
    for index in range(start, stop):
        if ring[_VERSION] != version:
            break
        yield ring[_slot(ring, index)]
    if ring[_VERSION] != version:
        raise RuntimeError("deque mutated during iteration")


def _each(ring):
    return _forwards(ring, ring[_VERSION], 0, ring[_LENGTH])


def _ssize(number):
    """An index that fits a machine word."""
    if -2**63 <= (number := range(number).stop) < 2**63:
        return number
    raise OverflowError("Python int too large to convert to C ssize_t")


def _compared(queue):
    return _items(queue._ring__) if type(queue) is deque else [item for item in queue]


class deque:
    __c_slots__ = ("_ring__",)

    def __new__(cls, /, *args, **kwargs):
        self = object.__new__(cls)
        object.__setattr__(self, "_ring__", [0, 0, None, 0])
        return self

    def __init__(self, iterable=(), maxlen=None):
        ring = self._ring__
        if maxlen is not None:
            if not isinstance(maxlen, int):
                raise TypeError("an integer is required")
            if (maxlen := _ssize(maxlen)) < 0:
                raise ValueError("maxlen must be non-negative")
        ring[_MAXLEN] = maxlen
        if ring[_LENGTH]:
            _refill(ring, ())
        deque.extend(self, iterable)

    def __class_getitem__(cls, key):
        return _generic_alias(cls, key)

    @property
    def maxlen(self):
        return self._ring__[_MAXLEN]

    append = _push
    appendleft = _push_left
    pop = _pop
    popleft = _pop_left

    def extend(self, iterable, /):
        for item in list(iterable) if iterable is self else iterable:
            _push(self, item)

    def extendleft(self, iterable, /):
        for item in list(iterable) if iterable is self else iterable:
            _push_left(self, item)

    def clear(self):
        if self._ring__[_LENGTH]:
            _refill(self._ring__, ())

    def __copy__(self):
        maxlen = self._ring__[_MAXLEN]
        return type(self)(self) if maxlen is None else type(self)(self, maxlen)

    def __reduce__(self):
        return type(self), () if self.maxlen is None else ((), self.maxlen), self.__getstate__(), iter(self)

    def copy(self):
        return deque.__copy__(self)

    def rotate(self, steps=1, /):
        _rotate(self._ring__, steps)

    def reverse(self):
        ring = self._ring__
        version = ring[_VERSION]
        _refill(ring, _items(ring)[::-1])
        # As in CPython, an iteration that is running goes on.
        ring[_VERSION] = version

    def count(self, value, /):
        return sum([1 for item in _each(self._ring__) if item is value or item == value])

    def index(self, value, start=0, stop=2**62, /):
        if start is None or stop is None:
            raise TypeError("slice indices must be integers or have an __index__ method")
        ring = self._ring__
        span = range(ring[_LENGTH])[start:stop]
        for index, item in enumerate(_forwards(ring, ring[_VERSION], span.start, span.stop), span.start):
            if item is value or item == value:
                return index
        raise ValueError(f"{_repr_text(value)} is not in deque")

    def insert(self, index, item, /):
        ring = self._ring__
        index, length = _ssize(index), ring[_LENGTH]
        if length == ring[_MAXLEN]:
            raise IndexError("deque already at its maximum size")
        index = min(index, length) if index >= 0 else max(index + length, 0)
        if index == length:
            return _push(self, item)
        _rotate(ring, -index)
        _push_left(self, item)
        _rotate(ring, index)

    def remove(self, value, /):
        ring = self._ring__
        version = ring[_VERSION]
        for index, item in enumerate(_each(ring)):
            is_equal = item is value or bool(item == value)
            if ring[_VERSION] != version:
                raise IndexError("deque mutated during iteration")
            if is_equal:
                return deque.__delitem__(self, index)
        raise ValueError(f"{_repr_text(value)} is not in deque")

    __len__ = _native("object._deque_length")

    def __iter__(self):
        return _iterator(self._ring__)

    def __reversed__(self):
        return _reverse_iterator(self._ring__)

    def __contains__(self, value):
        for item in _each(self._ring__):
            if item is value or item == value:
                return True
        return False

    def __getitem__(self, index):
        ring = self._ring__
        return ring[_slot(ring, index)]

    def __setitem__(self, index, item):
        ring = self._ring__
        ring[_slot(ring, index)] = item

    def __delitem__(self, index):
        ring = self._ring__
        index = range(ring[_LENGTH])[range(index).stop]
        _rotate(ring, -index)
        _pop_left(self)
        _rotate(ring, index)

    def __add__(self, other):
        if not isinstance(other, deque):
            return NotImplemented
        joined = deque.__copy__(self)
        deque.extend(joined, other)
        return joined

    def __iadd__(self, iterable):
        deque.extend(self, iterable)
        return self

    def __mul__(self, times):
        if _special(times, "__index__") is None:
            return NotImplemented
        return deque.__imul__(deque.__copy__(self), times)

    __rmul__ = _repeat__ = __mul__

    def __imul__(self, times):
        ring = self._ring__
        times, maxlen = _ssize(times), ring[_MAXLEN]
        items = _items(ring) * (times if maxlen is None else min(times, maxlen))
        _refill(ring, items[-maxlen:] if maxlen else items)
        return self

    def __eq__(self, other):
        if not isinstance(other, deque):
            return NotImplemented
        return self._ring__[_LENGTH] == other._ring__[_LENGTH] and _compared(self) == _compared(other)

    def __ne__(self, other):
        return not deque.__eq__(self, other) if isinstance(other, deque) else NotImplemented

    def __lt__(self, other):
        return _compared(self) < _compared(other) if isinstance(other, deque) else NotImplemented

    def __le__(self, other):
        return _compared(self) <= _compared(other) if isinstance(other, deque) else NotImplemented

    def __gt__(self, other):
        return _compared(self) > _compared(other) if isinstance(other, deque) else NotImplemented

    def __ge__(self, other):
        return _compared(self) >= _compared(other) if isinstance(other, deque) else NotImplemented

    def __repr__(self):
        if _is_active(deque.__repr__, self):
            return "[...]"
        maxlen = self._ring__[_MAXLEN]
        bound = "" if maxlen is None else f", maxlen={maxlen}"
        return f"{type(self).__name__}({list(self)!r}{bound})"


