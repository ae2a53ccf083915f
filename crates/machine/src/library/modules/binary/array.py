"""`array`. An array keeps its items in a `bytearray`, which makes it a buffer: see `Heap::storage_of`."""

from _collections_abc import MutableSequence as _MutableSequence

_item = _native("array.item")
_put = _native("array.put")
_index = _native("_number_index")

typecodes = "bBuhHiIlLqQfd"
_SIZES = dict(zip(typecodes, (1, 1, 4, 2, 2, 4, 4, 8, 8, 8, 8, 4, 8)))


def _like(model, contents):
    made = array(model._code)
    made._bytes += contents
    return made


def _check_kind(model, other, action):
    if not isinstance(other, array) or other._code != model._code:
        raise TypeError(f"can only {action} an array of the same kind")


def _comparison(symbol):
    def compare(self, other):
        if type(other) is memoryview and symbol in ("==", "!="):
            return _comparison_holds(symbol, memoryview(self), other)
        if isinstance(other, array):
            return _comparison_holds(symbol, array.tolist(self), array.tolist(other))
        return NotImplemented

    return compare


class arrayiterator:
    __c_slots__ = ("_source", "_position")

    def __init__(self, source):
        self._source, self._position = source, 0

    def __iter__(self):
        return self

    def __next__(self):
        source, position = self._source, self._position
        if source is None or position * _SIZES[source._code] >= len(source._bytes):
            self._source = None
            raise StopIteration
        self._position = position + 1
        return _item(source, position)


class array:
    __c_slots__ = ("_bytes", "_code", "__weakref__")
    __exports__ = True

    def __new__(cls, typecode, initializer=(), /, **keywords):
        if keywords and cls.__init__ is object.__init__:
            raise TypeError("array.array() takes no keyword arguments")
        if not isinstance(typecode, str) or len(typecode) != 1:
            raise TypeError("array() argument 1 must be a unicode character")
        if typecode not in _SIZES:
            raise ValueError("bad typecode (must be b, B, u, h, H, i, I, l, L, q, Q, f or d)")
        if typecode == "u":
            _unsupported("an array of characters")
        if isinstance(initializer, str):
            raise TypeError(f"cannot use a str to initialize an array with typecode '{typecode}'")
        self = object.__new__(cls)
        object.__setattr__(self, "_bytes", bytearray())
        object.__setattr__(self, "_code", typecode)
        if isinstance(initializer, (bytes, bytearray)):
            array.frombytes(self, initializer)
        elif isinstance(initializer, array) and initializer._code == typecode:
            self._bytes.extend(initializer._bytes)
        elif isinstance(initializer, (list, tuple)):
            for index in range(len(_plain(initializer))):
                _put(self, initializer[index])
        else:
            for value in initializer:
                _put(self, value)
        return self

    @property
    def typecode(self):
        return self._code

    @property
    def itemsize(self):
        return _SIZES[self._code]

    def __len__(self):
        return len(self._bytes) // _SIZES[self._code]

    def __iter__(self):
        return arrayiterator(self)

    def __getitem__(self, key):
        if type(key) is slice:
            return _like(self, memoryview(self)[key].tobytes())
        return _item(self, key)

    def __setitem__(self, key, value):
        if type(key) is not slice:
            return _put(self, value, _index(key))
        _check_kind(self, value, "assign")
        span, size = range(array.__len__(self))[key], _SIZES[self._code]
        if span.step == 1:
            self._bytes[span.start * size:span.stop * size] = value._bytes
        elif value._bytes:
            memoryview(self)[key] = value
        else:
            array.__delitem__(self, key)

    def __delitem__(self, key):
        span, size = range(array.__len__(self))[key], _SIZES[self._code]
        if type(span) is int:
            del self._bytes[span * size:(span + 1) * size]
        elif span.step == 1:
            del self._bytes[span.start * size:span.stop * size]
        else:
            kept = [value for index, value in enumerate(array.tolist(self)) if index not in span]
            self._bytes[:] = array(self._code, kept)._bytes

    def __contains__(self, value):
        return value in memoryview(self)

    __eq__, __ne__, __lt__, __le__, __gt__, __ge__ = map(_comparison, ("==", "!=", "<", "<=", ">", ">="))

    def __add__(self, other):
        _check_kind(self, other, "append")
        return _like(self, self._bytes + other._bytes)

    def __iadd__(self, other):
        _check_kind(self, other, "extend with")
        self._bytes.extend(other._bytes)
        return self

    def __mul__(self, count):
        return _like(self, self._bytes * _index(count))

    __rmul__ = _repeat__ = __mul__

    def __imul__(self, count):
        self._bytes.__imul__(_index(count))
        return self

    def __copy__(self):
        return _like(self, self._bytes)

    def __deepcopy__(self, memo):
        return _like(self, self._bytes)

    def __repr__(self):
        items = f", {array.tolist(self)}" if self._bytes else ""
        return f"{type(self).__name__}({self._code!r}{items})"

    def append(self, value, /):
        _put(self, value)

    def extend(self, values, /):
        if isinstance(values, array):
            array.__iadd__(self, values)
        else:
            for value in values:
                _put(self, value)

    def insert(self, index, value, /):
        index = _index(index)
        array.__setitem__(self, slice(index, index), array(self._code, [value]))

    def pop(self, index=-1, /):
        value = _item(self, index)
        array.__delitem__(self, index)
        return value

    def remove(self, value, /):
        array.__delitem__(self, array.index(self, value))

    def index(self, value, start=0, stop=2**62, /):
        for index in range(array.__len__(self))[_index(start):_index(stop)]:
            if _item(self, index) == value:
                return index
        raise ValueError("array.index(x): x not in array")

    def count(self, value, /):
        return array.tolist(self).count(value)

    def reverse(self):
        self._bytes[:] = memoryview(self)[::-1]

    def byteswap(self):
        self._bytes.reverse()
        array.reverse(self)

    def frombytes(self, buffer, /):
        view = memoryview(buffer)
        if view.itemsize != 1:
            raise TypeError("a bytes-like object is required")
        if len(view) % _SIZES[self._code]:
            raise ValueError("bytes length not a multiple of item size")
        self._bytes.extend(view)

    def fromlist(self, values, /):
        if not isinstance(values, list):
            raise TypeError("arg must be list")
        self._bytes.extend(array(self._code, values)._bytes)

    def fromfile(self, file, count, /):
        wanted = _index(count) * _SIZES[self._code]
        if wanted < 0:
            raise ValueError("negative count")
        array.frombytes(self, contents := file.read(wanted))
        if len(contents) != wanted:
            raise EOFError("read() didn't return enough bytes")

    def tofile(self, file, /):
        file.write(bytes(self._bytes))

    def tobytes(self):
        return bytes(self._bytes)

    def tolist(self):
        return memoryview(self).tolist()

    def fromunicode(self, text, /):
        raise ValueError("fromunicode() may only be called on unicode type arrays")

    def tounicode(self):
        raise ValueError("tounicode() may only be called on unicode type arrays")

    def buffer_info(self):
        _unsupported("the address of an array")

    def __reduce_ex__(self, protocol):
        return type(self), (self._code, array.tolist(self)), getattr(self, "__dict__", None)


ArrayType = array
_MutableSequence.register(array)
