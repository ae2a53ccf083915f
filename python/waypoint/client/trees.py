"""What imports are looked for in: a folder, or a zip file such as an egg.

Paths are relative to it, and that of a directory is empty or ends with a slash.
"""

import encodings.cp437  # noqa: F401 (or the first zip file imports it, under a lock)
import os
import zlib
from collections.abc import Iterator
from pathlib import Path
from zipfile import BadZipFile, ZipFile

_UNREADABLE = (BadZipFile, EOFError, KeyError, RuntimeError, ValueError, zlib.error)


class Folder:
    def __init__(self, path: Path) -> None:
        self._path = path

    def paths_in(self, directory: str) -> Iterator[str]:
        try:
            names = os.listdir(self._path / directory)
        except OSError:
            return
        for path in (directory + name for name in sorted(names)):
            if os.path.isdir(self._path / path):
                yield f"{path}/"
            elif os.path.isfile(self._path / path):
                yield path

    def read(self, path: str, limit: int) -> bytes:
        with open(self._path / path, "rb") as file:
            return file.read(limit)


class Archive:
    """It keeps no file open, since a forked process would share its offset."""

    def __init__(self, file: Path, prefix: str) -> None:
        self._file, self._prefix = file, prefix
        with ZipFile(file) as archive:
            names = archive.namelist()
        self._paths = [name.removeprefix(prefix) for name in names if name.startswith(prefix)]

    @classmethod
    def at(cls, path: Path) -> "Archive | None":
        """As in CPython, the path may go on inside the file."""
        file = next(filter(os.path.exists, [path, *path.parents]), path)
        prefix = "".join(f"{part}/" for part in path.relative_to(file).parts)
        try:
            return cls(file, prefix) if os.path.isfile(file) else None
        except (OSError, *_UNREADABLE):
            return None

    def paths_in(self, directory: str) -> Iterator[str]:
        inside = (it.removeprefix(directory) for it in self._paths if it.startswith(directory))
        names = {"".join(it.partition("/")[:2]) for it in inside} - {"", "/", "./", "../"}
        return (directory + name for name in sorted(names))

    def read(self, path: str, limit: int) -> bytes:
        try:
            with ZipFile(self._file) as archive, archive.open(self._prefix + path) as file:
                return file.read(limit)
        except _UNREADABLE as error:
            raise OSError(str(error)) from None
