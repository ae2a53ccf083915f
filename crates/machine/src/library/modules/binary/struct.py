"""`struct`, over the natives in structs.rs."""

__all__ = ["calcsize", "pack", "pack_into", "unpack", "unpack_from", "iter_unpack", "Struct", "error"]

_size = _native("struct.size")
_pack = _native("struct.pack")
_unpack = _native("struct.unpack")
_index = _native("_number_index")


class error(Exception):
    pass


def calcsize(format, /):
    return _size(error, format)


def pack(format, /, *values):
    return _pack(error, format, values)


def pack_into(format, buffer, offset, /, *values):
    view = memoryview(buffer).cast("B")
    if view.readonly:
        raise TypeError("argument must be read-write bytes-like object")
    offset, size = _index(offset), _size(error, format)
    if not -2**63 <= offset < 2**63:
        raise IndexError("cannot fit 'int' into an index-sized integer")
    start = offset + len(view) if offset < 0 else offset
    if not 0 <= start <= len(view) - size:
        raise error(f"no space to pack {size} bytes at offset {offset}")
    view[start:start + size] = _pack(error, format, values)


def unpack(format, buffer, /):
    return _unpack(error, format, buffer, None)


def unpack_from(format, /, buffer, offset=0):
    return _unpack(error, format, buffer, _index(offset))


class unpack_iterator:
    __c_slots__ = ("_format", "_buffer", "_offsets")

    def __init__(self, format, buffer):
        size, length = _size(error, format), (buffer := memoryview(buffer)).nbytes
        if size == 0 or length % size:
            raise error(f"iterative unpacking requires a buffer of a multiple of {size} bytes")
        self._format, self._buffer, self._offsets = format, buffer, range(0, length, size)

    def __iter__(self):
        return self

    def __next__(self):
        if not self._offsets:
            self._buffer = None
            raise StopIteration
        offset, self._offsets = self._offsets[0], self._offsets[1:]
        return _unpack(error, self._format, self._buffer, offset)

    def __length_hint__(self):
        return len(self._offsets)


def iter_unpack(format, buffer, /):
    return unpack_iterator(format, buffer)


class Struct:
    __c_slots__ = ("_size__", "_format__", "__weakref__")
    __module__ = "_struct"

    def __init__(self, format):
        self._size__ = _size(error, format)
        self._format__ = format if isinstance(format, str) else format.decode()

    @property
    def format(self):
        return self._format__

    @property
    def size(self):
        return self._size__

    def pack(self, /, *values):
        return _pack(error, self._format__, values)

    def pack_into(self, buffer, offset, /, *values):
        pack_into(self._format__, buffer, offset, *values)

    def unpack(self, buffer, /):
        return _unpack(error, self._format__, buffer, None)

    def unpack_from(self, /, buffer, offset=0):
        return unpack_from(self._format__, buffer, offset)

    def iter_unpack(self, buffer, /):
        return unpack_iterator(self._format__, buffer)
