"""`io`, in memory. It is CPython's own `_pyio`, but for `StringIO`, which there goes through an encoding."""

SEEK_SET, SEEK_CUR, SEEK_END = range(3)
__all__ = """BlockingIOError open open_code IOBase RawIOBase FileIO BytesIO StringIO BufferedIOBase BufferedReader BufferedWriter
BufferedRWPair BufferedRandom TextIOBase TextIOWrapper UnsupportedOperation SEEK_SET SEEK_CUR SEEK_END DEFAULT_BUFFER_SIZE
text_encoding IncrementalNewlineDecoder""".split()

from _pyio import (DEFAULT_BUFFER_SIZE, BlockingIOError, BufferedIOBase, BufferedRandom, BufferedReader, BufferedRWPair,
                   BufferedWriter, BytesIO, IncrementalNewlineDecoder, IOBase, RawIOBase, TextIOBase, TextIOWrapper,
                   UnsupportedOperation, text_encoding)

open, open_code, FileIO = map(_stub_getattr("io"), ("open", "open_code", "FileIO"))


def _size(size):
    return -1 if size is None else range(size).stop


class StringIO(TextIOBase):
    __module__ = "_io"
    line_buffering = closed = False

    def __init__(self, initial_value="", newline="\n"):
        if not isinstance(newline, str | None) or not isinstance(initial_value, str | None):
            raise TypeError("initial_value and newline must be str or None")
        if newline not in (None, "", "\n", "\r", "\r\n"):
            raise ValueError(f"illegal newline value: {newline!r}")
        self._text, self._position, self._newline, self._seen, self.closed = "", 0, newline, 0, False
        StringIO.write(self, initial_value or "")
        self._position = 0

    def _open_text(self):
        if self.closed:
            raise ValueError("I/O operation on closed file")
        return self._text

    def close(self):
        self._text, self.closed = "", True

    def flush(self):
        pass

    def readable(self):
        return self._open_text() is not None

    writable = seekable = readable

    def getvalue(self):
        return self._open_text()

    @property
    def newlines(self):
        seen = tuple([each for bit, each in enumerate(("\r", "\n", "\r\n")) if self._seen >> bit & 1])
        return seen if len(seen) > 1 else seen[0] if seen else None

    def write(self, text, /):
        if not isinstance(text, str):
            raise TypeError(f"string argument expected, got {type(text).__name__!r}")
        old, length, start, text = self._open_text(), len(text), self._position, _plain(text)
        if not self._newline:
            pairs = text.count("\r\n")
            self._seen |= (text.count("\r") > pairs) | (text.count("\n") > pairs) << 1 | (pairs > 0) << 2
            if self._newline is None:
                text = text.replace("\r\n", "\n").replace("\r", "\n")
        elif self._newline != "\n":
            text = text.replace("\n", self._newline)
        self._position += len(text)
        if start == len(old):
            self._text = old + text
        elif text:
            self._text = old[:start].ljust(start, "\0") + text + old[self._position:]
        return length

    def read(self, size=-1, /):
        size, start = _size(size), self._position
        text = self._open_text()[start:None if size < 0 else start + size]
        self._position += len(text)
        return text

    def readline(self, size=-1, /):
        text, start, newline = self._open_text(), self._position, self._newline or "\n"
        end = text.find(newline, start)
        end = len(text) if end < 0 else end + len(newline)
        if self._newline == "" and (early := text.find("\r", start, end)) >= 0:
            end = early + 1 + text.startswith("\n", early + 1)
        if size != -1 and _size(size) >= 0:
            end = min(end, start + _size(size))
        self._position = max(start, end)
        return text[start:end]

    def tell(self):
        self._open_text()
        return self._position

    def seek(self, position, whence=0, /):
        position, length = range(position).stop, len(self._open_text())
        if whence not in (0, 1, 2):
            raise ValueError(f"Invalid whence ({whence}, should be 0, 1 or 2)")
        if position < 0 and not whence:
            raise ValueError(f"Negative seek position {position}")
        if position and whence:
            raise OSError("Can't do nonzero cur-relative seeks")
        self._position = (position, self._position, length)[whence]
        return self._position

    def truncate(self, size=None, /):
        size = self._position if size is None else range(size).stop
        if size < 0:
            raise ValueError(f"Negative size value {size}")
        self._text = self._open_text()[:size]
        return size


_modules["_io"] = _modules["io"]
