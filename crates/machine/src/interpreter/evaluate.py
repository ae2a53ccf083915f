

# `eval` and `exec`. Only a build has a compiler. It makes the text a module whose name is that text, and whose top
# level takes the two namespaces as arguments. So an agent can run again what a top level has compiled.


class _Compiled:
    __stand_in__ = True
    __getattr__ = _lacking

    def __init__(self, function, filename):
        self._function, self.co_filename = function, filename


class _Scope:
    """The globals of such code, and the builtins that it has begun with."""

    later_builtins = ()  # Those that the globals had instead, when this code made a function.

    def __init__(self, globals: dict) -> None:
        self.globals, self.builtins = globals, _builtins_among(globals, _Scope)
        # CPython calls a subclass's methods only where a function reads a global.
        self.kind = _Globals if _class_of(globals) is _Globals else dict

    def __setitem__(self, name: str, value: object) -> None:
        self.kind.__setitem__(self.globals, name, value)

    def __delitem__(self, name: str) -> None:
        self.kind.__delitem__(self.globals, name)


def _builtins_among(globals: dict, default: object) -> object:
    """The class `_Scope` stands for the usual ones."""
    builtins = (_Globals if _class_of(globals) is _Globals else dict).get(globals, "__builtins__", default)
    is_usual = (builtins._module if _class_of(builtins) is _Globals else builtins) is _find_module("builtins")
    return _Scope if is_usual else builtins


def compile(source, filename, mode, flags=0, dont_inherit=False, optimize=-1):
    if isinstance(source, (bytes, bytearray)):
        source = source.decode("utf-8-sig") if b"coding" not in b"".join(source.split(b"\n", 2)[:2]) else None
    if not isinstance(source, str) or mode not in ("eval", "exec") or flags or optimize not in (-1, 0):
        _unsupported("`compile` of anything but plain source, for `eval` or `exec`,")
    if mode == "eval":
        source = _expression_in(source)
    # By this text, `html5lib` and its copies ask whether strings can hold surrogates.
    if source == '"\\uD800"' and _is_for_package():
        raise SyntaxError("a string cannot hold a lone surrogate")
    find = _find_module if _trial and _is_own(_calling_module()) else _find_or_request
    if (module := find(f"<{mode}>{source}")) is None:
        _unsupported("compiling code in an agent")
    function = _top_level(module)
    # Text that does not compile becomes a module that only raises the `SyntaxError`.
    if not _describe_code(function)[1]:
        function()
    return _Compiled(function, filename)


def _expression_in(source: str) -> str:
    """The compiler reads it as a statement, which may be laid out more freely."""
    lines = source.replace("\r\n", "\n").replace("\r", "\n").split("\n")
    first = next((it for it in lines if it.lstrip(" \t\f")[:1] not in ("", "#")), "")
    if first.rpartition("\f")[2][:1] in (" ", "\t") or len(lines) > 1 and lines[-1] and not lines[-1].strip(" \t"):
        raise IndentationError("unexpected indent")
    if (source := source.strip(" \t\f\r\n")).endswith(";") and "#" not in source:
        raise SyntaxError("invalid syntax")
    return source


def _evaluate(mode, code, globals, locals):
    unkept = None
    if locals is not None and not hasattr(type(locals), "__getitem__"):
        raise TypeError("locals must be a mapping")
    if globals is None:
        # A function of ours that stands for one in C, such as `partial`, has called this.
        if _is_standard(_calling_module()):
            _unsupported(f"`{mode}` without namespaces, when the library calls it,")
        globals = _Globals(_calling_module())
        if locals is None and _class_of(locals := _local_names()) is dict and locals is not _local_names():
            unkept = set(locals)
    elif not isinstance(globals, dict):
        raise TypeError("globals must be a dict")
    elif type(globals) is not _Globals and not dict.__contains__(globals, "__builtins__"):
        dict.__setitem__(globals, "__builtins__", _builtins_dict())
    if _class_of(code) is not _Compiled:
        if not isinstance(code, (str, bytes, bytearray)):
            raise TypeError(f"{mode}() arg 1 must be a string, bytes or code object")
        code = compile(code.lstrip(" \t" if isinstance(code, str) else b" \t") if mode == "eval" else code, "<string>", mode)
    try:
        return code._function(_Scope(globals), globals if locals is None else locals)
    finally:
        if unkept is not None and not unkept.issuperset(locals):
            _unsupported(f"making a local variable by `{mode}` in a comprehension, or under another name,")


def eval(source, globals=None, locals=None, /):
    return _evaluate("eval", source, globals, locals)


def exec(source, globals=None, locals=None, /, *, closure=None):
    if closure is not None:
        _unsupported("`exec` with a closure")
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
    _top_level(_find_or_request(name))(_Scope(_trial), _trial)


def _local_names():
    names = _frame_variables()
    return _Globals(_calling_module()) if names is None else names.mapping if _class_of(names) is _Namespace else names


def locals():
    return _local_names()


def _load_name(scope, locals, name):
    """For a top level, or with no `locals` for the body of a class."""
    if locals is not None:
        try:
            return locals[name]
        except KeyError:
            pass
    if (value := scope.kind.get(scope.globals, name, _EXHAUSTED)) is _EXHAUSTED:
        value = _builtin_in(scope, name)
    return _name_error(name) if value is _EXHAUSTED else value


def _load_global(scope: _Scope, name: str) -> object:
    if _class_of(globals := scope.globals) is not scope.kind:
        try:
            return globals[name]
        except KeyError:
            pass
    elif name in globals:
        return globals[name]
    value = _builtin_in(scope, name)
    return _name_error(name) if value is _EXHAUSTED else value


def _builtin_in(scope: _Scope, name: str) -> object:
    value = _builtin_among(scope.builtins, name)
    for later in scope.later_builtins:
        if _builtin_among(later, name) is not value:
            _unsupported(f"using `{name}` after `__builtins__` has been replaced by one with another `{name}`")
    return value


def _builtin_among(builtins: object, name: str) -> object:
    if builtins is _Scope:
        return "builtins" if name == "__name__" else getattr(_find_module("builtins"), name, _EXHAUSTED)
    try:
        return (vars(builtins) if isinstance(builtins, _class_of(_main_module())) else builtins)[name]
    except KeyError:
        return _EXHAUSTED


def _check_builtin(scope: _Scope, name: str) -> None:
    """For `import` and `class`, which CPython carries out by the builtins that `exec` was given."""
    if scope.builtins is _Scope and not scope.later_builtins:
        return
    if (found := _builtin_in(scope, name)) is _EXHAUSTED:
        raise (ImportError if name == "__import__" else NameError)(f"{name} not found")
    if found is not (__import__ if name == "__import__" else _build_class):
        _unsupported(f"replacing `{name}`")


def _in_module(function, scope):
    # CPython gives the function the builtins of this moment. It shares its maker's scope here, so a name must be the same in both.
    builtins = _builtins_among(scope.globals, scope.builtins)
    if builtins is not scope.builtins and not [it for it in scope.later_builtins if it is builtins]:
        scope.later_builtins += (builtins,)
    function.__module__ = scope.kind.get(scope.globals, "__name__")
    return function
