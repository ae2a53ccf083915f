"""Stands in for CPython's `test.support`. A case that needs the host, or looks inside CPython, is skipped."""

import contextlib
import io
import sys
import unittest

verbose = is_emscripten = is_wasi = is_jython = is_android = MISSING_C_DOCSTRINGS = Py_DEBUG = PGO = False
MAX_Py_ssize_t, _1M, _1G, _2G, _4G = sys.maxsize, 2**20, 2**30, 2**31, 2**32
SHORT_TIMEOUT, LONG_TIMEOUT, NHASHBITS, EXCEEDS_RECURSION_LIMIT, TESTFN = 30, 300, 61, 50_000, "@test"


def _skip(*args, **keywords):
    raise unittest.SkipTest("it needs more of test.support")


def _skipping(*args, **keywords):
    """Serves as a decorator with or without arguments."""
    is_bare = len(args) == 1 and callable(args[0])
    return unittest.skip("it needs the host")(args[0]) if is_bare else unittest.skip("it needs the host")


def _unchanged(target):
    return target


def __getattr__(name):
    if name.startswith("__"):
        raise AttributeError(name)
    decorators = ("requires", "skip", "big", "cpython_only", "impl_detail", "run_with", "refcount", "no_tracing", "reap")
    return _skipping if name.startswith(decorators) else _skip


requires_IEEE_754 = requires_docstrings = _unchanged


def check_impl_detail(**guards):
    return False


check_sanitizer, is_resource_enabled = check_impl_detail, bool


@contextlib.contextmanager
def swap_attr(owner, name, value):
    old = getattr(owner, name)
    setattr(owner, name, value)
    try:
        yield old
    finally:
        setattr(owner, name, old)


def TemporaryFile(mode, encoding=None, newline=None):
    return io.StringIO(newline=newline)


def captured_stdout():
    return contextlib.redirect_stdout(io.StringIO())


def captured_stderr():
    return contextlib.redirect_stderr(io.StringIO())


class _Always:
    def __init__(self, is_equal):
        self.is_equal = is_equal

    def __eq__(self, other):
        return self.is_equal

    def __hash__(self):
        return 1


ALWAYS_EQ, NEVER_EQ = _Always(True), _Always(False)


def import_fresh_module(name, fresh=(), blocked=(), **_):
    """The module as a program gets it serves for both its C and its Python version."""
    __import__(name)
    return sys.modules[name]


import_module = import_fresh_module


def ignore_warnings(*, category):
    return _unchanged


os_helper = import_helper = warnings_helper = threading_helper = script_helper = hashlib_helper = socket_helper = sys.modules[__name__]
for _name in "os import warnings threading script hashlib logging socket".split():
    sys.modules[f"{__name__}.{_name}_helper"] = os_helper
