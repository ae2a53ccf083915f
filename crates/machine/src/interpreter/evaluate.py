

# `eval` and `exec`. Only a build has a compiler. It makes the text a module whose name is that text, and whose top
# level takes the two namespaces as arguments. So an agent can run again what a top level has compiled.


class _Compiled:
    __stand_in__ = True
    __getattr__ = _lacking

    def __init__(self, function, filename):
        self._function, self.co_filename = function, filename


def compile(source, filename, mode, flags=0, dont_inherit=False, optimize=-1):
    if isinstance(source, (bytes, bytearray)):
        source = source.decode()
    if not isinstance(source, str) or mode not in ("eval", "exec") or flags:
        _unsupported("`compile` of anything but plain source, for `eval` or `exec`,")
    # By this text, `html5lib` and its copies ask whether strings can hold surrogates.
    if source == '"\\uD800"' and _is_for_package():
        raise SyntaxError("a string cannot hold a lone surrogate")
    find = _find_module if _trial and _is_own(_calling_module()) else _find_or_request
    if (module := find(f"<{mode}>{source.strip() if mode == 'eval' else source}")) is None:
        _unsupported("compiling code in an agent")
    function = _top_level(module)
    # Text that does not compile becomes a module that only raises the `SyntaxError`.
    if not _describe_code(function)[1]:
        function()
    return _Compiled(function, filename)


def _evaluate(mode, code, globals, locals):
    if globals is None:
        globals, locals = _Globals(_calling_module()), _local_names() if locals is None else locals
    elif not isinstance(globals, dict):
        raise TypeError("globals must be a dict")
    elif type(globals) is not _Globals and "__builtins__" not in globals:
        globals["__builtins__"] = _find_module("builtins")
    if _class_of(code) is not _Compiled:
        if not isinstance(code, (str, bytes, bytearray)):
            raise TypeError(f"{mode}() arg 1 must be a string, bytes or code object")
        code = compile(code, "<string>", mode)
    return code._function(globals, globals if locals is None else locals)


def eval(source, globals=None, locals=None, /):
    return _evaluate("eval", source, globals, locals)


def exec(source, globals=None, locals=None, /):
    _evaluate("exec", source, globals, locals)


# The namespace of a trial. See trials.rs in the compiler.
_trial = None


class _WaypointInTrials:
    go = travel = sleep = staticmethod(lambda *_, **__: True)

    def __getattr__(self, name: str) -> object:
        return getattr(_modules["waypoint"], name)


def _stay_in_trials(module: str) -> None:
    real, stand_in, names = _modules["waypoint"], _WaypointInTrials(), _Globals(_find_module(module))
    for name, value in names.copy().items():
        if value is real or value is real.go or value is real.travel or value is real.sleep:
            names[name] = stand_in if value is real else stand_in.go


def _enter_trial(module: str, local_names: str) -> None:
    global _trial
    _trial = _Globals(_find_module(module)).copy() | dict.fromkeys(local_names.split(), 1)


def _run_trial(name: str) -> None:
    _top_level(_find_or_request(name))(_trial, _trial)


def _local_names():
    names = _frame_variables()
    return _Globals(_calling_module()) if names is None else names.mapping if _class_of(names) is _Namespace else names


def locals():
    return _local_names()


def _load_name(globals, locals, name):
    if locals is not None:
        try:
            return locals[name]
        except KeyError:
            pass
    if name in globals:
        return globals[name]
    builtins = globals.get("__builtins__")
    if _class_of(builtins) is dict or builtins is None and "__builtins__" in globals:
        return builtins[name] if name in builtins else _name_error(name)
    value = "builtins" if name == "__name__" else getattr(_find_module("builtins"), name, _EXHAUSTED)
    return _name_error(name) if value is _EXHAUSTED else value


def _in_module(function, globals):
    function.__module__ = globals.get("__name__")
    return function
