"""`os`: paths as text, the files of `_files`, and random bytes. Everything else needs the host."""

from abc import ABC as _ABC, abstractmethod as _abstractmethod
from _abc import check_methods as _check_methods

name, linesep = "posix", "\n"
error = OSError
SEEK_SET, SEEK_CUR, SEEK_END = range(3)
O_RDONLY, O_WRONLY, O_RDWR, O_CREAT, O_EXCL, O_TRUNC, O_APPEND = 0, 1, 2, 64, 128, 512, 1024
O_DIRECTORY, O_NOFOLLOW, O_CLOEXEC = 1 << 16, 1 << 17, 1 << 19
F_OK, X_OK, W_OK, R_OK = 0, 1, 2, 4
supports_dir_fd = supports_fd = supports_follow_symlinks = supports_effective_ids = frozenset()
__getattr__ = _stub_getattr("os")
urandom = _native("waypoint.randbytes")


class stat_result(tuple):
    """Libraries look at this class to learn what the system offers."""


class PathLike(_ABC):
    __slots__ = ()
    __class_getitem__ = classmethod(_GenericAlias)

    @_abstractmethod
    def __fspath__(self):
        raise NotImplementedError

    @classmethod
    def __subclasshook__(cls, subclass):
        return _check_methods(subclass, "__fspath__") if cls is PathLike else NotImplemented


# These look for settings of Python's own. Any other standard module that reads the environment was handed it by its caller.
_READERS_OF_SETTINGS = "asyncio.coroutines", "urllib.request", "xml.dom.domreg", "xml.sax"


def _only_for_packages(name):
    for module, *_ in reversed(_frames()):
        names = {} if _module_name(module).startswith("<") else _Globals(module)
        is_in_package = not _is_own(module) and names.get("__package__")
        if not _is_standard(module):
            if is_in_package:
                return
            break
        if names.get("__name__") in _READERS_OF_SETTINGS if name == "environ" else is_in_package and "os" in names:
            return
    _unsupported(f"`os.{name}`, which needs the host,")


def cpu_count():
    return 1


def getpid():
    """Packages use it to notice a fork. A program might take it for a name of its own, which it is not."""
    _only_for_packages("getpid")
    return 1


def getcwd():
    _only_for_packages("getcwd")
    return _PROGRAM_ROOT.rstrip("/")


def readlink(path, *, dir_fd=None):
    """This is how packages learn the local time zone."""
    _only_for_packages("readlink")
    return "/usr/share/zoneinfo/UTC" if fspath(path) == "/etc/localtime" else __getattr__("readlink")()


# What installed packages have put in the environment.
_settings = {}


def getenv(key, default=None):
    """Many installed packages look for a setting when they are imported. For them the environment starts empty."""
    _only_for_packages("environ")
    return _settings.get(key, default)


def putenv(key: str, value: str = "", /) -> None:
    """This changes only what other processes and C code would see."""
    _only_for_packages("putenv")


unsetenv = putenv


class _Environ:
    __stand_in__ = True

    def get(self, key, default=None):
        return getenv(key, default)

    def __contains__(self, key):
        return getenv(key) is not None

    def __getitem__(self, key):
        getenv(key)
        return _settings[key]

    def __setitem__(self, key, value):
        getenv(key)
        if not isinstance(key, str) or not isinstance(value, str):
            raise TypeError("str expected")
        _settings[key] = value

    def __delitem__(self, key):
        getenv(key)
        del _settings[key]

    def setdefault(self, key, value):
        if key not in self:
            self[key] = value
        return self[key]

    def __getattr__(self, name):
        getenv("")
        if name not in ("copy", "items", "keys", "pop", "values"):
            _unsupported(f"`os.environ.{name}`")
        return getattr(_settings, name)

    def __iter__(self):
        return iter(self.copy())

    def __len__(self):
        return len(self.copy())

    def __repr__(self, *_):
        _unsupported("`os.environ`, which needs the host,")

    __eq__ = __or__ = __ror__ = __repr__


environ = _Environ()


def fspath(path):
    if not isinstance(path, (str, bytes)) and (method := _special(path, "__fspath__")):
        path = method()
    if not isinstance(path, (str, bytes)):
        raise TypeError(f"expected str, bytes or os.PathLike object, not {type(path).__name__}")
    return path


def fsencode(filename):
    return path.encode("utf-8", "surrogateescape") if isinstance(path := fspath(filename), str) else path


def fsdecode(filename):
    return path.decode("utf-8", "surrogateescape") if isinstance(path := fspath(filename), bytes) else path


def _on_own_files(name):
    def function(path=".", **keywords):
        files = _files_with(path)
        # Packages take either a text or a file's name, and ask which it is.
        if name == "stat" and type(path) is str and "\n" in path and _is_for_package():
            raise FileNotFoundError(2, "No such file or directory")
        # `realpath` asks about each directory on the way to a package's file.
        if name == "lstat" and path == _PROGRAM_ROOT.rstrip("/") and "_files" in _modules:
            return _modules["_files"].status_of_root()
        return (getattr(files, name) if files else __getattr__(name))(path, **keywords)

    function.__name__ = function.__qualname__ = name
    return staticmethod(function)


stat, lstat, listdir, scandir, remove, unlink = map(_on_own_files, ("stat", "lstat", "listdir", "scandir", "remove", "unlink"))


def walk(top, topdown=True, onerror=None, followlinks=False):
    try:
        names = listdir(top := fspath(top))
    except OSError as error:
        onerror and onerror(error)
        return
    directories = [name for name in names if path.isdir(path.join(top, name))]
    entry = top, directories, [name for name in names if name not in directories]
    if topdown:
        yield entry
    for name in directories:
        yield from walk(path.join(top, name), topdown, onerror)
    if not topdown:
        yield entry


def _root_of(path):
    """`posixpath.abspath` joins this to a relative path."""
    return _PROGRAM_ROOT if _files_with(path) else __getattr__("getcwd")()


def register_at_fork(**handlers):
    """An agent never forks."""


import posixpath as path
from posixpath import altsep, curdir, defpath, devnull, extsep, pardir, pathsep, sep

_modules["os.path"] = path
