

# Buffered streams. A program can see when these read, write and seek their raw stream, so they do it when CPython's C
# classes do. Those of `_pyio` choose other moments.


class _Buffered(BufferedIOBase):
    """One window serves reading and writing. Positions that end in `_at__` count from its start."""

    # `_read_end__` is where its data ends, and `_unwritten__` the span that the raw stream lacks. Each may be `None`.
    __c_slots__ = ("_raw__", "_size__", "_window__", "_at__", "_raw_at__", "_read_end__", "_unwritten__", "_raw_position__", "_must_close__")
    _reads__ = _writes__ = False
    raw = property(lambda self: _close_when_dropped(self)._raw__ if self._raw__ is not None and not self.closed else self._raw__)
    closed = property(lambda self: self._attached__().closed)
    name = property(lambda self: self._attached__().name)
    mode = property(lambda self: self._attached__().mode)

    def __init__(self, raw: RawIOBase, buffer_size: int = DEFAULT_BUFFER_SIZE) -> None:
        self._raw__, self._size__ = None, range(buffer_size).stop
        for ability, is_needed in ("seekable", self._reads__ and self._writes__), ("readable", self._reads__), ("writable", self._writes__):
            if is_needed and getattr(raw, ability)() is not True:
                raise UnsupportedOperation(f"File or stream is not {ability}.")
        if self._size__ <= 0:
            raise ValueError("buffer size must be strictly positive")
        self._raw__, self._window__, self._at__, self._raw_at__ = raw, bytearray(), 0, 0
        self._read_end__ = self._unwritten__ = self._raw_position__ = None
        self._try_to_tell__()
        del raw
        _close_wrapper_when_dropped(self, "_raw__")

    def __reduce_ex__(self, protocol: int, /) -> None:
        raise TypeError(f"cannot pickle {_type_text(type(self))!r} object")

    def __repr__(self) -> str:
        try:
            return f"<{_type_text(type(self))} name={self.name!r}>"
        except (AttributeError, ValueError):
            return f"<{_type_text(type(self))}>"

    def _attached__(self) -> RawIOBase:
        if self._raw__ is None:
            raise ValueError("raw stream has been detached")
        return self._raw__

    def _check_open__(self, action: str) -> None:
        if self._attached__().closed and not self._ahead__():
            raise ValueError(f"{action} closed file")

    def _ahead__(self) -> int:
        return 0 if self._read_end__ is None else self._read_end__ - self._at__

    def _raw_lead__(self) -> int:
        """How far the raw stream's position is beyond this one's."""
        is_in_use = self._read_end__ is not None or self._unwritten__ is not None
        return self._raw_at__ - self._at__ if is_in_use and self._raw_at__ >= 0 else 0

    def _note_position__(self, position: int) -> int:
        if (position := range(position).stop) < 0:
            raise OSError(f"Raw stream returned invalid position {position}")
        self._raw_position__ = position
        return position

    def _try_to_tell__(self) -> None:
        try:
            self._note_position__(self._raw__.tell())
        except Exception:
            pass

    def _step_back__(self, distance: int) -> None:
        self._note_position__(self._raw__.seek(-distance, 1))
        self._raw_at__ -= distance

    def _write_raw__(self, data: bytes) -> int:
        if (count := self._raw__.write(memoryview(data))) is None:
            _unsupported("writing to a raw stream that would block")
        if not 0 <= count <= len(data):
            raise OSError(f"raw write() returned invalid length {count} (should have been between 0 and {len(data)})")
        if self._raw_position__ is not None:
            self._raw_position__ += count
        return count

    def _write_out__(self) -> None:
        start, end = self._unwritten__ or (0, 0)
        if start < end and (distance := self._raw_lead__() + self._at__ - start):
            self._step_back__(distance)
        while start < end:
            self._raw_at__ = start = start + self._write_raw__(bytes(self._window__[start:end]))
            self._unwritten__ = start, end
        self._unwritten__ = None

    def _settle__(self) -> None:
        """Leaves the raw stream of one that writes with all its data, and at its position."""
        if self._writes__:
            self._write_out__()
            if self._reads__:
                self._step_back__(self._raw_lead__())
                self._read_end__ = None

    def flush(self) -> None:
        self._check_open__("flush of")
        self._settle__()

    def close(self) -> None:
        if not _leave_unclosed(self)._attached__().closed:
            try:
                self.flush()
            finally:
                self._read_end__, self._window__ = None, bytearray()
                self._raw__.close()

    def detach(self) -> RawIOBase:
        raw = self._attached__()
        self.flush()
        _leave_unclosed(self)._raw__ = None
        return raw

    def seekable(self) -> bool:
        return self._attached__().seekable()

    def fileno(self) -> int:
        return self._attached__().fileno()

    def isatty(self) -> bool:
        return self._attached__().isatty()

    def tell(self) -> int:
        return self._note_position__(self._attached__().tell()) - self._raw_lead__()

    def seek(self, target: int, whence: int = 0, /) -> int:
        if not 0 <= range(whence).stop <= 4:
            raise ValueError(f"whence value {whence} unsupported")
        self._check_open__("seek of")
        if self._raw__.seekable() is not True:
            raise UnsupportedOperation("File or stream is not seekable.")
        target = range(target).stop
        if whence < 2 and (ahead := self._ahead__()) > 0:
            position = self._note_position__(self._raw__.tell()) if self._raw_position__ is None else self._raw_position__
            distance = target if whence else target - position + self._raw_lead__()
            if -self._at__ <= distance <= ahead:
                self._at__ += distance
                return position - ahead + distance
        self._write_out__()
        position = self._note_position__(self._raw__.seek(target - self._raw_lead__() * (whence == 1), whence))
        self._raw_at__, self._read_end__ = -1, None
        return position

    def truncate(self, size: "int | None" = None, /) -> int:
        self._check_open__("truncate of")
        if not self._writes__:
            raise UnsupportedOperation("truncate")
        self._settle__()
        size = self._raw__.truncate(size)
        self._try_to_tell__()
        return size


class _Reading(_Buffered):
    _reads__ = True

    def readable(self) -> bool:
        return self._attached__().readable()

    def _read_raw__(self, size: int) -> "bytes | None":
        room = bytearray(size)
        if (count := self._raw__.readinto(memoryview(room))) is None:
            return None
        if not 0 <= count <= size:
            raise OSError(f"raw readinto() returned invalid length {count} (should have been between 0 and {size})")
        if self._raw_position__ is not None:
            self._raw_position__ += count
        return bytes(room[:count])

    def _fill__(self) -> "bytes | None":
        start = self._read_end__ or 0
        if data := self._read_raw__(self._size__ - start):
            self._window__[start:] = data
            self._read_end__ = self._raw_at__ = start + len(data)
        return data

    def _empty__(self) -> None:
        self._read_end__, self._at__ = None, 0

    def _take__(self, size: int) -> bytes:
        start = self._at__
        self._at__ += min(size, self._ahead__())
        return bytes(self._window__[start : self._at__])

    def read(self, size: "int | None" = -1, /) -> "bytes | None":
        if (size := _size(size)) < -1:
            raise ValueError("read length must be non-negative or -1")
        self._check_open__("read of")
        data = self._take__(self._ahead__() if size < 0 else size)
        if len(data) == size:
            return data
        self._settle__()
        self._empty__()
        if size < 0 and hasattr(self._raw__, "readall"):
            return data or None if (rest := self._raw__.readall()) is None else data + rest
        data = bytearray(data)
        while size < 0 or (missing := size - len(data)):
            if size < 0:
                more = self._raw__.read()
            elif missing >= self._size__:
                more = self._read_raw__(missing - missing % self._size__)
            else:
                more = self._fill__() and self._take__(missing)
            if not more:
                return bytes(data) or more
            data += more
        return bytes(data)

    def read1(self, size: int = -1, /) -> bytes:
        size = self._size__ if range(size).stop < 0 else range(size).stop
        self._check_open__("read of")
        if not size or self._ahead__():
            return self._take__(size)
        self._read_end__ = None
        return self._read_raw__(size) or b""

    def peek(self, size: int = 0, /) -> bytes:
        range(size)
        self._check_open__("peek of")
        self._settle__()
        if not self._ahead__():
            self._empty__()
            self._fill__()
        return bytes(self._window__[self._at__ : self._at__ + self._ahead__()])

    def _read_into__(self, buffer: bytearray, is_once: bool) -> int:
        with memoryview(buffer) as whole, whole.cast("B") as view:
            if view.readonly:
                raise TypeError(f"readinto() argument must be read-write bytes-like object, not {type(buffer).__name__}")
            self._check_open__("readinto of")
            data = self._take__(len(view))
            if len(data) < len(view) or not (data or self._ahead__()):
                self._settle__()
                self._empty__()
            while missing := len(view) - len(data):
                if missing > self._size__:
                    more = self._read_raw__(missing)
                else:
                    more = not (is_once and data) and self._fill__() and self._take__(missing)
                data += more or b""
                if is_once or not more:
                    break
            view[: len(data)] = data
            return len(data) if data or not len(view) or more is not None else None

    def readinto(self, buffer: bytearray, /) -> int:
        return self._read_into__(buffer, False)

    def readinto1(self, buffer: bytearray, /) -> int:
        return self._read_into__(buffer, True)

    def _take_line__(self, size: int) -> bytes:
        ahead = self._ahead__() if size < 0 else min(size, self._ahead__())
        end = self._window__.find(b"\n", self._at__, self._at__ + ahead)
        return self._take__(ahead if end < 0 else end + 1 - self._at__)

    def readline(self, size: "int | None" = -1, /) -> bytes:
        size = _size(size)
        self._check_open__("readline of")
        parts = [self._take_line__(size)]
        while (size := size - len(parts[-1])) and not parts[-1].endswith(b"\n"):
            if len(parts) == 1:
                self._settle__()
            self._empty__()
            if not self._fill__():
                break
            parts.append(self._take_line__(size))
        return b"".join(parts)


class _Writing(_Buffered):
    _writes__ = True

    def writable(self) -> bool:
        return self._attached__().writable()

    def write(self, data: bytes, /) -> int:
        if type(data) is not bytes:
            with memoryview(data) as view:
                data = view.tobytes()
        if self._attached__().closed:
            raise ValueError("write to closed file")
        if self._read_end__ is None and self._unwritten__ is None:
            self._at__ = self._raw_at__ = 0
        rest = data
        if len(data) > self._size__ - self._at__:
            self._write_out__()
            if distance := self._raw_lead__():
                self._step_back__(distance)
            while len(rest) > self._size__:
                rest = rest[self._write_raw__(rest) :]
            self._read_end__, self._at__, self._raw_at__ = None, 0, 0
        start, end = self._at__, self._at__ + len(rest)
        first, last = self._unwritten__ or (start, end)
        self._window__[start:end], self._at__, self._unwritten__ = rest, end, (min(first, start), max(last, end))
        if self._read_end__ is not None:
            self._read_end__ = max(self._read_end__, end)
        return len(data)


class BufferedReader(_Reading):
    __module__, __plain_new__ = "_io", True

    def flush(self) -> None:
        return self._attached__().flush()


class BufferedWriter(_Writing):
    __module__, __plain_new__ = "_io", True


class BufferedRandom(_Reading, _Writing):
    __module__, __plain_new__ = "_io", True
