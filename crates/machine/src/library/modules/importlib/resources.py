"""`importlib.resources`. The data files of a package that uses it ship with the program."""

from io import BytesIO as _BytesIO, StringIO as _StringIO

__getattr__ = _stub_getattr(__name__)


class _Resource:
    _unpacked = None

    def __init__(self, files, path):
        self._files, self._path = files, path
        self.name = path.rpartition("/")[2]

    def joinpath(self, *parts):
        names = self._path.split("/")
        for part in map(str, parts):
            for name in part.split("/"):
                if part.startswith("/") or name == ".." and len(names) == 1:
                    _unsupported("a resource outside its package, which needs the host,")
                if name == "..":
                    names.pop()
                elif name not in ("", "."):
                    names.append(name)
        return _Resource(self._files, "/".join(names))

    __truediv__ = joinpath

    def is_file(self):
        self._check_shipped(self._path.rpartition("/")[0])
        return self._path in self._files or f"<file>{self._path}" in self._files

    def _check_shipped(self, path):
        while path:
            if f"<file>{path}" in self._files or f"<directory>{path}" in self._files:
                _unsupported(f"reading `{path}`, which as a hidden file or a test does not ship,")
            path = path.rpartition("/")[0]

    def is_dir(self):
        return f"<directory>{self._path}" in self._files or f"<empty>{self._path}" in self._files or not self.is_file() and any(self.iterdir())

    def exists(self):
        return self.is_file() or self.is_dir()

    def iterdir(self):
        self._check_shipped(self._path)
        prefix = self._path + "/"
        paths = [path.removeprefix("<file>").removeprefix("<directory>").removeprefix("<empty>") for path in self._files]
        names = {path[len(prefix):].partition("/")[0] for path in paths if path.startswith(prefix)}
        return map(self.joinpath, sorted(names))

    def read_bytes(self):
        self._check_shipped(self._path)
        if not self.is_file():
            raise OSError(*((21, "Is a directory") if self.is_dir() else (2, "No such file or directory")))
        if self._path.endswith(".py"):
            _unsupported("reading a module's source as a resource")
        if "<packed>" not in self._files:
            return self._files[self._path]
        # An open file reads its contents for each block.
        if self._unpacked is None:
            self._unpacked = _import("zlib").decompress(self._files[self._path])
        return self._unpacked

    def read_text(self, encoding=None, errors=None):
        return self.open("r", encoding=encoding, errors=errors).read()

    def open(self, mode="r", *, encoding=None, errors=None, newline=None):
        if mode not in ("r", "rt", "rb"):
            _unsupported("changing a package's file, which needs the host,")
        if mode == "rb":
            return _BytesIO(self.read_bytes())
        return _StringIO(self.read_bytes().decode(encoding or "utf-8", errors or "strict"), newline)

    def __fspath__(self):
        return _PROGRAM_ROOT + self._path

    __str__ = __fspath__


def files(package):
    name = package if isinstance(package, str) else _module_name(package)
    data, path = _import(f"<data of {name.partition('.')[0]}>").FILES, name.replace(".", "/")
    # A package that holds only data need not have shipped as a module.
    if f"{path}/__init__.py" not in data:
        if f"{path}.py" in data:
            raise TypeError(f"{package!r} is not a package")
        if not _Resource(data, path).is_dir():
            _import(name)
    # A program that uses `pathlib` may expect one of its paths, as CPython gives.
    if "pathlib" in _modules and not _is_own(_find_module(name) or _main_module()) and _files_with(path):
        return _modules["pathlib"].Path(_PROGRAM_ROOT + path)
    return _Resource(data, path)


def as_file(path: _Resource) -> object:
    from contextlib import nullcontext
    from pathlib import Path

    return nullcontext(Path(path))


def open_binary(package, resource):
    return (files(package) / resource).open("rb")


def open_text(package, resource, encoding="utf-8", errors="strict"):
    return (files(package) / resource).open("r", encoding=encoding, errors=errors)


def read_binary(package, resource):
    return open_binary(package, resource).read()


def read_text(package, resource, encoding="utf-8", errors="strict"):
    return open_text(package, resource, encoding, errors).read()


def is_resource(package, name):
    return (files(package) / name).is_file()
