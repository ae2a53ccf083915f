"""`io`, in memory. It is CPython's own `_pyio`, but for `StringIO`, which there goes through an encoding."""

SEEK_SET, SEEK_CUR, SEEK_END = range(3)
__all__ = """BlockingIOError open open_code IOBase RawIOBase FileIO BytesIO StringIO BufferedIOBase BufferedReader BufferedWriter
BufferedRWPair BufferedRandom TextIOBase TextIOWrapper UnsupportedOperation SEEK_SET SEEK_CUR SEEK_END DEFAULT_BUFFER_SIZE
text_encoding IncrementalNewlineDecoder""".split()

from _pyio import (DEFAULT_BUFFER_SIZE, BlockingIOError, BufferedIOBase, BufferedRWPair,
                   BytesIO, IncrementalNewlineDecoder, IOBase, RawIOBase, TextIOBase, TextIOWrapper,
                   UnsupportedOperation, _parts_of_state, _position_in_state, _restore_attributes, text_encoding)

open = _import("builtins").open
open_code, FileIO = map(_stub_getattr("io"), ("open_code", "FileIO"))


def _size(size):
    return -1 if size is None else range(size).stop


class StringIO(TextIOBase):
    __module__ = "_io"
    __c_slots__ = ("_text__", "_position__", "_newline__", "_seen__", "_is_closed__")
    line_buffering = False
    closed = property(lambda self: self._is_closed__)

    def __new__(cls, /, *args, **keywords):
        self = object.__new__(cls) if cls is StringIO else IOBase.__new__(cls)
        self._text__, self._position__, self._newline__, self._seen__, self._is_closed__ = "", 0, "\n", 0, False
        return self

    def __init__(self, initial_value="", newline="\n"):
        if not isinstance(newline, str | None) or not isinstance(initial_value, str | None):
            raise TypeError("initial_value and newline must be str or None")
        if newline not in (None, "", "\n", "\r", "\r\n"):
            raise ValueError(f"illegal newline value: {newline!r}")
        self._text__, self._position__, self._newline__, self._seen__, self._is_closed__ = "", 0, newline, 0, False
        StringIO.write(self, initial_value or "")
        self._position__ = 0

    def __getstate__(self):
        return self._open_text__(), self._newline__, self._position__, self.__dict__.copy() or None

    def __setstate__(self, state):
        self._open_text__()
        text, newline, position, attributes = _parts_of_state(state, 4)
        StringIO.__init__(self, text, newline)
        self._text__ = _plain(text or "")
        self._position__ = _position_in_state(position)
        _restore_attributes(self, attributes)

    def _open_text__(self):
        if self._is_closed__:
            raise ValueError("I/O operation on closed file")
        return self._text__

    def close(self):
        self._text__, self._is_closed__ = "", True
        _leave_unclosed(self)

    def flush(self):
        pass

    def readable(self):
        return self._open_text__() is not None

    writable = seekable = readable

    def getvalue(self):
        return self._open_text__()

    @property
    def newlines(self):
        self._open_text__()
        seen = tuple([each for bit, each in enumerate(("\r", "\n", "\r\n")) if self._seen__ >> bit & 1])
        return seen if len(seen) > 1 else seen[0] if seen else None

    def write(self, text, /):
        if not isinstance(text, str):
            raise TypeError(f"string argument expected, got {type(text).__name__!r}")
        old, length, start, text = self._open_text__(), len(text), self._position__, _plain(text)
        if not self._newline__:
            pairs = text.count("\r\n")
            self._seen__ |= (text.count("\r") > pairs) | (text.count("\n") > pairs) << 1 | (pairs > 0) << 2
            if self._newline__ is None:
                text = text.replace("\r\n", "\n").replace("\r", "\n")
        elif self._newline__ != "\n":
            text = text.replace("\n", self._newline__)
        self._position__ += len(text)
        if start == len(old):
            self._text__ = old + text
        elif text:
            self._text__ = old[:start].ljust(start, "\0") + text + old[self._position__:]
        return length

    def read(self, size=-1, /):
        size, start = _size(size), self._position__
        text = self._open_text__()[start:None if size < 0 else start + size]
        self._position__ += len(text)
        return text

    def readline(self, size=-1, /):
        text, start, newline = self._open_text__(), self._position__, self._newline__ or "\n"
        end = text.find(newline, start)
        end = len(text) if end < 0 else end + len(newline)
        if self._newline__ == "" and (early := text.find("\r", start, end)) >= 0:
            end = early + 1 + text.startswith("\n", early + 1)
        if size != -1 and _size(size) >= 0:
            end = min(end, start + _size(size))
        self._position__ = max(start, end)
        return text[start:end]

    def tell(self):
        self._open_text__()
        return self._position__

    def seek(self, position, whence=0, /):
        position, length = range(position).stop, len(self._open_text__())
        if whence not in (0, 1, 2):
            raise ValueError(f"Invalid whence ({whence}, should be 0, 1 or 2)")
        if position < 0 and not whence:
            raise ValueError(f"Negative seek position {position}")
        if position and whence:
            raise OSError("Can't do nonzero cur-relative seeks")
        self._position__ = (position, self._position__, length)[whence]
        return self._position__

    def truncate(self, size=None, /):
        size = self._position__ if size is None else range(size).stop
        if size < 0:
            raise ValueError(f"Negative size value {size}")
        self._text__ = self._open_text__()[:size]
        return size


_modules["_io"] = _modules["io"]
