

# Frames and code, as far as `logging`, `warnings`, `traceback` and `inspect.signature` need them.


def _lacking(self, name):
    if name.startswith(("f_", "co_")) or name in ("replace", "clear"):
        _unsupported(f"`{name}` of a {type(self).__name__} object")
    raise AttributeError(f"{type(self).__name__!r} object has no attribute {name!r}")


class _Code:
    __module__ = "builtins"
    __hash_fields__ = ("_key",)
    __getattr__ = _lacking

    def __init__(self, frame):
        module, self.co_filename, self.co_name, _, number = frame
        self._key = module, number

    def __eq__(self, other):
        return self._key == other._key if type(other) is _Code else NotImplemented


def _code_of(function):
    frame, names, *numbers = _describe_code(function)
    code = _Code(frame)
    if code.co_filename == "dataclasses.py" and code.co_name in ("__eq__", "__hash__", "compare", "__setattr__", "__delattr__"):
        code.co_filename = "<string>"
    # The methods that dataclasses and named tuples are given take any arguments, and describe their parameters themselves.
    if names[1:3] == ("args", "kwargs") and (describe := vars(function).get("_parameters__")) and "__wrapped__" not in vars(function):
        names = tuple([name for name, _ in describe()[0]])
        keyword_only = sum(["kind" in options for _, options in describe()[0]])
        numbers = len(names) - keyword_only, 0, keyword_only, numbers[3] & ~12
        code.co_filename = "<string>"
    code.co_varnames = _ParameterNames(names)
    code.co_argcount, code.co_posonlyargcount, code.co_kwonlyargcount, code.co_flags = numbers
    return code


class _ParameterNames:
    """Stands for `co_varnames`. CPython lists the other local variables after the parameters, and we do not."""

    __stand_in__ = True

    def __init__(self, names):
        self._names = names

    def __getitem__(self, key):
        last = key.stop if type(key) is slice else key + 1 or -1
        if last is None or not 0 <= last <= len(self._names):
            self.__iter__()
        return self._names[key]

    def __iter__(self, *_):
        _unsupported("listing a function's local variables")

    __len__ = __contains__ = __repr__ = __eq__ = __iter__


class _Frame:
    """A snapshot of a stack, and an index into it."""

    __module__ = "builtins"
    __getattr__ = _lacking

    def __init__(self, frames, index):
        self._frames, self._index = frames, index

    f_code = property(lambda self: _Code(self._frames[self._index]))
    f_globals = property(lambda self: _Globals(self._frames[self._index][0]))

    @property
    def f_back(self):
        if self._index < 0:
            _unsupported("`f_back` of a frame in a traceback")
        return _Frame(self._frames, self._index - 1) if self._index else None

    def _is_among(self, now):
        index = self._index
        return 0 <= index < len(now) and now[:index] == self._frames[:index] and now[index][:3] == self._frames[index][:3]

    @property
    def f_lineno(self):
        # The library reads the lines of a whole stack at once, which would take quadratic time.
        if self._index < 0 or not _is_called_by_own_code():
            return self._frames[self._index][3]
        if not self._is_among(now := _frames()):
            _unsupported("`f_lineno` of a frame that has ended")
        return now[self._index][3]

    @property
    def f_locals(self):
        if not self._is_among(_frames()):
            _unsupported("`f_locals` of a frame that has ended")
        variables = _frame_variables(self._index)
        return self.f_globals if variables is None else variables

    def clear(self):
        module, *_, number = self._frames[self._index]
        _clear_frames(module, number)


def _frame_of_traceback(frame):
    return _Frame([frame], -1)


_Code.__name__ = _Code.__qualname__ = "code"
_Frame.__name__ = _Frame.__qualname__ = "frame"
