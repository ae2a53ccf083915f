"""`zlib`, over the natives in zlib.rs. A stream's object keeps all its input, which is how it can hop."""

from binascii import crc32

_deflate = _native("zlib.deflate")
_inflate = _native("zlib.inflate")
_adler32 = _native("zlib.adler32")
_index = _native("_number_index")

MAX_WBITS, DEFLATED, DEF_MEM_LEVEL, DEF_BUF_SIZE = 15, 8, 8, 16384
Z_DEFAULT_COMPRESSION, Z_NO_COMPRESSION, Z_BEST_SPEED, Z_BEST_COMPRESSION = -1, 0, 1, 9
Z_DEFAULT_STRATEGY, Z_FILTERED, Z_HUFFMAN_ONLY, Z_RLE, Z_FIXED = range(5)
Z_NO_FLUSH, Z_PARTIAL_FLUSH, Z_SYNC_FLUSH, Z_FULL_FLUSH, Z_FINISH, Z_BLOCK, Z_TREES = range(7)


class error(Exception):
    pass


def adler32(data, value=1, /):
    value = _index(value)
    return _adler32(data, (value >> 16 & 0xFFFF) % 65521 << 16 | (value & 0xFFFF) % 65521)


def _window(wbits, data=b""):
    wbits = _index(wbits)
    if 32 <= wbits <= 47:
        wbits -= 16 if data[:2] == b"\x1f\x8b" else 32
    if wbits in (0, 16):
        wbits += MAX_WBITS
    if not (9 <= abs(wbits) <= 15 or 25 <= wbits <= 31):
        _unsupported(f"a window of {wbits} bits")
    return wbits


def compress(data, /, level=Z_DEFAULT_COMPRESSION, wbits=MAX_WBITS):
    return _compress(data, level, wbits)


def _compress(data, level, wbits, *flushes):
    level = _index(level)
    if not -1 <= level <= 9 or wbits in (0, 16) or wbits >= 32:
        raise error("Bad compression level")
    if level == 0 and memoryview(data).nbytes > 16000:
        # CPython's blocks then depend on how its buffer grows.
        _unsupported("storing over 16,000 bytes without compression")
    return _deflate(data, 6 if level == -1 else level, _window(wbits), *flushes)


def decompress(data, /, wbits=MAX_WBITS, bufsize=DEF_BUF_SIZE):
    if _index(bufsize) < 0:
        raise ValueError("bufsize must be non-negative")
    output, taken = _inflate(error, data, _window(wbits, memoryview(data)))
    if taken is None:
        raise error("Error -5 while decompressing data: incomplete or truncated stream")
    return output


class Compress:
    __c_slots__ = ("_level", "_wbits", "_input", "_flushes", "_given")

    def __init__(self, level, wbits, input, flushes=(), given=0):
        self._level, self._wbits, self._input, self._flushes, self._given = level, wbits, input, flushes, given

    def compress(self, data, /):
        if self._input is None:
            raise error("Error -2 while compressing data: inconsistent stream state")
        self._input += data
        # zlib ignores a flush that directly follows another.
        if self._flushes and self._flushes[-2] == len(self._input):
            self._flushes += len(self._input), Z_NO_FLUSH
        return b""

    def flush(self, mode=Z_FINISH, /):
        if (mode := _index(mode)) == Z_NO_FLUSH:
            return b""
        if not Z_PARTIAL_FLUSH <= mode <= Z_FINISH:
            _unsupported(f"flushing a compressor in mode {mode}")
        if (input := self._input) is None:
            raise error("Error -2 while flushing: inconsistent stream state")
        if mode == Z_FINISH:
            self._input = None
            if not self._flushes:
                return compress(input, self._level, self._wbits)
        self._flushes += len(input), mode
        output = _compress(input, self._level, self._wbits, self._flushes)
        given, self._given = self._given, len(output)
        return output[given:]

    def copy(self):
        if self._input is None:
            raise ValueError("Inconsistent stream state")
        return Compress(self._level, self._wbits, self._input.copy(), self._flushes, self._given)

    __copy__ = copy


def compressobj(level=-1, method=DEFLATED, wbits=MAX_WBITS, memLevel=DEF_MEM_LEVEL, strategy=0, zdict=None):
    if not -1 <= _index(level) <= 9 or method != DEFLATED or wbits in (0, 16) or wbits >= 32:
        raise ValueError("Invalid initialization option")
    if (memLevel, strategy, zdict) != (DEF_MEM_LEVEL, Z_DEFAULT_STRATEGY, None):
        _unsupported("a compressor's `memLevel`, `strategy` or `zdict`")
    return Compress(level, _window(wbits), bytearray())


class Decompress:
    __c_slots__ = ("_wbits", "_input", "_given", "eof", "unused_data", "unconsumed_tail")

    def __init__(self, wbits):
        self._wbits, self._input, self._given = wbits, b"", 0
        self.eof, self.unused_data, self.unconsumed_tail = False, b"", b""

    def decompress(self, data, /, max_length=0):
        if (max_length := _index(max_length)) < 0:
            raise ValueError("max_length must be non-negative")
        input = self._input + data
        limit = self._given + max_length if 0 < max_length < 2**62 else None
        output, taken = _inflate(error, input, _window(self._wbits, input), limit)
        given, self._input, self._given, self.unconsumed_tail = self._given, input, len(output), b""
        if taken is not None and taken < 0:
            self._input, self.unconsumed_tail = input[:~taken], input[~taken:]
        elif taken is not None:
            self.eof, self.unused_data = True, input[taken:]
        return output[given:]

    def flush(self, length=DEF_BUF_SIZE, /):
        if _index(length) <= 0:
            raise ValueError("length must be greater than zero")
        return b"" if self.eof else self.decompress(self.unconsumed_tail)

    def copy(self):
        twin = Decompress(self._wbits)
        for name in Decompress.__c_slots__:
            setattr(twin, name, getattr(self, name))
        return twin


def decompressobj(wbits=MAX_WBITS, zdict=b""):
    if zdict != b"":
        _unsupported("a decompressor's `zdict`")
    _window(wbits)
    return Decompress(wbits)
