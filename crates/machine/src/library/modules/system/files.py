"""`_files`: `open` and `os` for the only files that an agent has.

Those are the data of its packages, whose paths start with the package's name, as `__file__` does, perhaps after
`_PROGRAM_ROOT`. And they are what `tempfile` has made, which is in the agent's memory, and travels with it.
"""

import errno
import io
import os
import stat as _modes
import time
from importlib.resources import _Resource

# By its name, each file that `tempfile` has made, or `None` once it has been removed.
_temporary_files: dict = {}
# The buffer of a file is as large as a block of its file system.
_BLOCK_BYTES = 4096


class _Temporary:
    def __init__(self) -> None:
        self.contents = bytearray()
        self.changed_at = time.time()

    def is_file(self) -> bool:
        return True

    def read_bytes(self) -> bytearray:
        return self.contents


def create(name: str) -> None:
    _temporary_files[name] = _Temporary()


def remove(path: object) -> None:
    if not isinstance(_find(path), _Temporary):
        _unsupported("changing a package's file, which needs the host,")
    _temporary_files[os.fspath(path)] = None


unlink = remove


def _find(path: object) -> "_Resource | _Temporary":
    if (name := os.fspath(path)) in _temporary_files:
        if _temporary_files[name] is None:
            raise _error(errno.ENOENT, "No such file or directory", path)
        return _temporary_files[name]
    package, *names = name.removeprefix(_PROGRAM_ROOT).split("/")
    found = _Resource(_import(f"<data of {package}>").FILES, package)
    for name in names:
        if found.is_file():
            raise _error(errno.ENOTDIR, "Not a directory", path)
        if not (found := found / name).exists():
            raise _error(errno.ENOENT, "No such file or directory", path)
    return found


def _error(number: int, words: str, path: object) -> OSError:
    error = OSError(number, words)
    error.filename = os.fspath(path)
    return error


class _Status:
    def __init__(self, found: _Resource) -> None:
        self._found = found
        self.st_mode = _modes.S_IFREG | 0o644 if found.is_file() else _modes.S_IFDIR | 0o755
        if isinstance(found, _Temporary):
            self.st_mode, self.st_mtime, self.st_size = _modes.S_IFREG | 0o600, found.changed_at, len(found.contents)

    def __getattr__(self, name: object) -> int:
        # Loaders of templates ask, to notice a change. A package's files never change.
        if name == "st_mtime" and _is_for_package():
            return 0.0
        if name != "st_size" or not self._found.is_file():
            _unsupported(f"`{name}` in the status of a file, which needs the host,")
        return len(self._found.read_bytes())

    __getitem__ = __getattr__


class _RawFile(io.RawIOBase):
    def __init__(self, found: "_Resource | _Temporary", name: str, mode: str) -> None:
        self._found, self.name, self.mode = found, name, mode
        self._position = len(found.read_bytes()) if "a" in mode else 0

    def readable(self) -> bool:
        self._checkClosed()
        return "r" in self.mode or "+" in self.mode

    def writable(self) -> bool:
        self._checkClosed()
        return self.mode != "rb"

    def seekable(self) -> bool:
        self._checkClosed()
        return True

    def read(self, size: int = -1) -> bytes:
        self._checkClosed()
        data = bytes(self._found.read_bytes()[self._position : None if size < 0 else self._position + size])
        self._position += len(data)
        return data

    readall = read

    def readinto(self, buffer: memoryview) -> int:
        data = self.read(len(buffer))
        buffer[: len(data)] = data
        return len(data)

    def write(self, data: bytes) -> int:
        contents = self._found.contents
        start = len(contents) if "a" in self.mode else self._position
        self.truncate(max(start, len(contents)))
        contents[start : start + len(data)], self._position = data, start + len(data)
        return len(data)

    def truncate(self, size: "int | None" = None) -> int:
        self._checkClosed()
        if (size := self._position if size is None else size) < 0:
            raise OSError(errno.EINVAL, "Invalid argument")
        contents, self._found.changed_at = self._found.contents, time.time()
        contents[size:] = bytes(max(0, size - len(contents)))
        return size

    def seek(self, offset: int, whence: int = 0) -> int:
        self._checkClosed()
        if (position := offset + (0, self._position, len(self._found.read_bytes()))[whence]) < 0:
            raise OSError(errno.EINVAL, "Invalid argument")
        self._position = position
        return position

    def fileno(self) -> int:
        _unsupported("the descriptor of a file, which needs the host,")


def stat(path: object, *, follow_symlinks: bool = True) -> _Status:
    return _Status(_find(path))


lstat = stat


def status_of_root() -> _Status:
    return _Status(_Resource({}, ""))


def listdir(path: object) -> list:
    if (found := _find(path)).is_file():
        raise _error(errno.ENOTDIR, "Not a directory", path)
    return [each.name for each in found.iterdir()]


class _Entry:
    def __init__(self, directory: object, name: str) -> None:
        self.name, self.path = name, os.path.join(directory, name)

    def __fspath__(self) -> str:
        return self.path

    def is_file(self, *, follow_symlinks: bool = True) -> bool:
        return _find(self).is_file()

    def is_dir(self, *, follow_symlinks: bool = True) -> bool:
        return not self.is_file()

    def is_symlink(self) -> bool:
        return False

    stat = stat


class scandir:
    def __init__(self, path: object) -> None:
        self._entries = iter([_Entry(path, name) for name in listdir(path)])

    def __iter__(self) -> "scandir":
        return self

    def __next__(self) -> _Entry:
        return next(self._entries)

    def close(self, *_: object) -> None:
        self._entries = iter(())

    __enter__, __exit__ = __iter__, close


def open(file: object, mode: str = "r", buffering: int = -1, encoding: "str | None" = None, errors: "str | None" = None,
         newline: "str | None" = None, closefd: bool = True, opener: object = None) -> io.IOBase:
    kind, is_both = mode.replace("b" if "b" in mode else "t", "", 1).replace("+", "", 1), "+" in mode
    if kind not in ("r", "w", "a") or opener or not closefd or not buffering:
        _unsupported(f"opening a file with the mode {mode!r} and these options")
    if "b" in mode and (encoding, errors, newline) != (None, None, None):
        raise ValueError("binary mode doesn't take an encoding, errors or newline argument")
    if (is_both or kind != "r") and os.fspath(file) not in _temporary_files:
        _unsupported("changing a package's file, which needs the host,")
    if kind != "r" and _temporary_files[os.fspath(file)] is None:
        create(os.fspath(file))
    if not (found := _find(file)).is_file():
        raise _error(errno.EISDIR, "Is a directory", file)
    raw = _RawFile(found, os.fspath(file), "rb+" if is_both and kind != "a" else kind + "b" + "+" * is_both)
    if kind == "w":
        raw.truncate(0)
    stream = (io.BufferedRandom if is_both else io.BufferedReader if kind == "r" else io.BufferedWriter)(raw, buffering if buffering > 1 else _BLOCK_BYTES)
    if "b" not in mode:
        stream = io.TextIOWrapper(_leave_unclosed(stream), "UTF-8" if encoding in (None, "locale") else encoding, errors, newline, buffering == 1)
        stream.mode = mode
    return stream if raw.writable() else _leave_unclosed(stream)
