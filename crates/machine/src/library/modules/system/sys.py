"""`sys`, as far as it makes sense without a host."""

modules = _modules
meta_path = _finders
platform = "linux"
byteorder = "little"
maxsize = 2**63 - 1
maxunicode = 0x10FFFF
float_repr_style = "short"
# `platform` parses this.
version = "3.11.7 (main, Jan  1 1970, 00:00:00) [Waypoint]"
_git = ("", "", "")
hexversion = 0x030B07F0
builtin_module_names = ("builtins", "sys")
warnoptions = []
# An agent has no command line, and no files.
executable = prefix = base_prefix = exec_prefix = base_exec_prefix = ""
argv = [_module_name(_main_module()) + ".py"]
# The empty entry stands for the directories in which the build looks.
path = [""]

modules["builtins"] = _find_module("builtins")
modules["__main__"] = modules[_module_name(_main_module())] = _main_module()


def _record(name, **fields):
    """A tuple whose items have names, like CPython's `structseq`."""

    def __repr__(self):
        return f"sys.{name}({', '.join([f'{key}={value!r}' for key, value in fields.items()])})"

    return type(name, (tuple,), {"__c_slots__": (), "__repr__": __repr__, **fields})(fields.values())


version_info = _record("version_info", major=3, minor=11, micro=7, releaselevel="final", serial=0)
float_info = _record("float_info", max=1.7976931348623157e308, max_exp=1024, max_10_exp=308, min=2.2250738585072014e-308,
                     min_exp=-1021, min_10_exp=-307, dig=15, mant_dig=53, epsilon=2.0**-52, radix=2, rounds=1)
int_info = _record("int_info", bits_per_digit=30, sizeof_digit=4, default_max_str_digits=4300, str_digits_check_threshold=640)
hash_info = _record("hash_info", width=64, modulus=2**61 - 1, inf=314159, nan=0, imag=1000003, algorithm="xxh3", hash_bits=64,
                    seed_bits=0, cutoff=0)
flags = _record("flags", **dict.fromkeys(
    "debug inspect interactive optimize dont_write_bytecode no_user_site no_site ignore_environment verbose bytes_warning quiet "
    "hash_randomization isolated".split(), 0), dev_mode=False, utf8_mode=1, warn_default_encoding=0, safe_path=False,
    int_max_str_digits=-1)


class _Namespace:
    __module__ = "types"

    def __init__(self, /, **attributes):
        self.__dict__.update(attributes)

    def __repr__(self):
        name = "namespace" if type(self) is _Namespace else type(self).__name__
        if _is_active(_Namespace.__repr__, self):
            return f"{name}(...)"
        return f"{name}({', '.join([f'{_plain(key)}={_repr_text(value)}' for key, value in self.__dict__.items()])})"

    def __eq__(self, other):
        return self.__dict__ == other.__dict__ if isinstance(other, _Namespace) else NotImplemented

    def __reduce__(self):
        return type(self), (), self.__dict__


_Namespace.__name__ = _Namespace.__qualname__ = "SimpleNamespace"
implementation = _Namespace(name="waypoint", cache_tag=None, version=version_info, hexversion=hexversion)


class _Output:
    """Both streams go to the agent's output."""

    __stand_in__ = True
    encoding, errors, mode, closed = "utf-8", "strict", "w", False

    def __init__(self, name):
        self.name = name

    def write(self, text, /):
        if not isinstance(text, str):
            raise TypeError(f"write() argument must be str, not {type(text).__name__}")
        _print_text(text)
        return len(text)

    def writelines(self, lines, /):
        for line in lines:
            self.write(line)

    def flush(self):
        pass

    def isatty(self):
        return False

    def writable(self):
        return True

    readable = seekable = isatty

    def __getattr__(self, name):
        if name == "buffer":
            return _stub_getattr(self.name)("buffer")
        if name in ("close", "detach", "fileno", "reconfigure", "read", "readline", "seek", "tell"):
            _unsupported(f"`{name}` of `{self.name}`, which needs the host,")
        raise AttributeError(f"'_io.TextIOWrapper' object has no attribute {name!r}")


stdout = __stdout__ = _Output("<stdout>")
stderr = __stderr__ = _Output("<stderr>")
# While a stream is lent to an inner agent, its global is unbound, and this stands for it.
_lent_stdout = _lent_stderr = None
# The machine counts these up, and `returning.py` turns them into stamps.
_stdout_assignments = _stderr_assignments = 0
stdin = __stdin__ = _stub_getattr("sys")("stdin")
stdin.buffer = _stub_getattr("<stdin>")("buffer")

_recursion_limit = 1000
_is_recursion_limit_set = False


def getrecursionlimit():
    return _recursion_limit


def setrecursionlimit(limit, /):
    """It can lower the machine's own limit, but not raise it."""
    global _recursion_limit, _is_recursion_limit_set
    if range(limit).stop < 1:
        raise ValueError("recursion limit must be greater or equal than 1")
    _recursion_limit, _is_recursion_limit_set = limit, True
    _read_recursion_limit()


def get_int_max_str_digits():
    return 4300


def exception():
    return _handled_exception()


def exc_info():
    error = _handled_exception()
    return (None, None, None) if error is None else _exit_arguments(error)


def excepthook(kind, error, traceback, /):
    _import("traceback").print_exception(kind, error, traceback)


__excepthook__ = excepthook


def exit(status=None, /):
    raise SystemExit if status is None else SystemExit(*status) if type(status) is tuple else SystemExit(status)


def _getframe(depth=0, /):
    frames = _frames()
    if depth >= len(frames):
        raise ValueError("call stack is not deep enough")
    return _Frame(frames, len(frames) - 1 - max(depth, 0))


def intern(string, /):
    if type(string) is not str:
        raise TypeError(f"can't intern {type(string).__name__}")
    return string


def getdefaultencoding():
    return "utf-8"


getfilesystemencoding = getdefaultencoding


def getfilesystemencodeerrors():
    return "surrogateescape"


def audit(event, /, *args):
    pass


def gettrace():
    return None


getprofile = gettrace


def is_finalizing():
    return False
