

# `import`. A build runs the top levels that it reaches, and an agent runs any that the build left.


def _import(name):
    module = _modules.get(name)
    return _load(name) if module is None else module


def _load(name):
    if name in _modules:
        raise _import_error(ModuleNotFoundError, f"import of {name} halted; None in sys.modules", name)
    package_name, _, last = name.rpartition(".")
    package = path = None
    if package_name:
        package = _modules.get(package_name) or _load(package_name)
        if name in _modules:
            return _import(name)
        if (path := getattr(package, "__path__", None)) is None:
            raise _import_error(ModuleNotFoundError, f"No module named {name!r}; {package_name!r} is not a package", name)
        _check_package_path(name, path)
    module = _find_or_request(name)
    if not package_name and (module is None or not _is_standard(module) and module is not _main_module()):
        _check_search_path(name, module is not None)
    if module is None:
        module = _load_by_finders(name, path)
    elif module is _main_module() or name == "builtins":
        return module
    else:
        module = _run_top_level(name, module)
    if package is not None:
        if package_name in _finished_modules and _class_of(module) is _class_of(_main_module()):
            _imported_early[module] = None
        else:
            setattr(package, last, module)
    return module


def _find_or_request(name):
    if _find_module(name) is None and _is_building():
        _request_module(name)
        if _find_module(name) is None:
            _absent_modules.add(name)
    return _find_module(name)


def _check_search_path(name, is_found):
    """Only the build can look for a module, and it does not follow `sys.path`. It can tell whether that matters."""
    if name.startswith(("<", "_")) and not is_found or "sys" not in _modules:
        return
    for entry in _modules["sys"].path:
        if entry in ("", "."):
            if is_found:
                return
        elif isinstance(entry, str) and _may_be_in(name, entry):
            _unsupported(f"looking for `{name}` in {entry!r}, which was added to `sys.path`,")


def _may_be_in(name: str, entry: str) -> bool:
    question = f"<is {name} in {entry}>"
    if _is_missing_directory(entry):
        # It may be a zip file.
        return _find_module(question) is not None
    return _find_or_request(question) is not None or question not in _absent_modules


def _is_missing_directory(entry):
    """The build lists the names without a dot beside the main file, if a function uses `sys.path`."""
    first = entry.removeprefix("./").partition("/")[0]
    return first != "" and "." not in first and first not in _installed_modules.get("/", (first,))


def _own_directory(name):
    """What the `__path__` of this module's package held at first."""
    return getattr(_modules.get(name.rpartition(".")[0]), "__name__", "").replace(".", "/")


def _check_package_path(name, path):
    """A directory that was put before a package's own may have another module of this name."""
    for entry in path if isinstance(path, list) else ():
        if entry == _own_directory(name):
            return
        if isinstance(entry, str) and _find_or_request(f"<is {name.rpartition('.')[2]} in {entry}>"):
            _unsupported(f"looking for `{name}` in a directory that was added to `__path__`")


def _is_absent(name):
    """Whether a module that did not ship is known not to be installed either."""
    package_name, _, last = name.rpartition(".")
    # Nothing lists the modules that the build makes up, such as a package's version.
    return name in _absent_modules or not name.startswith("<") and last not in _installed_modules.get(package_name, (last,))


def _run_top_level(name, module):
    if name in _run_already:
        _run_already.remove(name)
        _modules[name] = module
        return module
    if _has_started(module) and name not in _failed_modules:
        module = _modules[name] = _take_copy(name, f"importing `{name}` again after it was removed from `sys.modules`")
        _run_copy(module)
        return module
    if name in _failed_modules:
        # CPython starts again with a new module.
        for left in _module_names(module):
            if not left.startswith("__"):
                delattr(module, left)
    _modules[name] = module
    try:
        _top_level(module)()
    except BaseException as error:
        _modules.pop(name, None)
        _failed_modules.add(name)
        if _is_standard(module) and not _is_extension_error(error):
            # CPython could have imported it, so the program must not catch this.
            _unsupported(f"the module `{name}`, whose import raised {error!r},")
        raise
    if not _is_building():
        named = _name_so_far(module, True)
        if name in _twins:
            _take_twins(module, _twins[name], _made_late[module][1][1])
        _note_first_contents(named)
    # It moves to the end, as in CPython. A module may also have put something else in its place.
    module = _modules[name] = _modules.pop(name)
    return module


_copied_modules = set()


def _take_copy(name, construct):
    """An installed package may have a second instance of one of CPython's modules, to change it for itself."""
    if name in _copied_modules or not _is_for_package() or (copy := _find_or_request(f"{name}<copy>")) is None:
        _unsupported(construct)
    _copied_modules.add(name)
    return copy


def _run_copy(copy):
    # The build has run it early if the package is late.
    if not _has_started(copy):
        _top_level(copy)()


def _is_for_package():
    """Whether the innermost frame that is not the standard library's is of an installed module."""
    for frame in reversed(_frames()):
        if not _is_standard(frame[0]):
            return not _is_own(frame[0])
    return False


def _give_up_import(module, names_ahead):
    """The top level has hopped away with an inner agent. What it has yet to bind is `Unsupported` for the caller."""
    for name in names_ahead:
        if _module_global(module, name) is not _EXHAUSTED:
            delattr(module, name)
    _half_imported[module] = None
    _note_first_contents(_name_so_far(module, False))
    package_name, _, last = _module_name(module).rpartition(".")
    if (package := _modules.get(package_name)) is not None:
        setattr(package, last, module)


def _load_by_finders(name, path):
    """Asks the finders that the program has added to `sys.meta_path`."""
    for finder in _finders:
        if (spec := finder.find_spec(name, path, None)) is not None:
            if (module := spec.loader.create_module(spec)) is None:
                _unsupported("a loader that does not create its module")
            _modules[name] = module
            spec.loader.exec_module(module)
            return _modules[name]
    if isinstance(path, list) and path not in ([], [_own_directory(name)]):
        _unsupported(f"looking for `{name}` in a directory that was added to `__path__`")
    # Nothing can be found in a package without a path.
    if path != [] and not _is_absent(name):
        _unsupported(f"importing `{name}`, which did not ship with the program,")
    raise _import_error(ModuleNotFoundError, f"No module named {name!r}", name)


def _import_error(cls, message, name):
    error = cls(message)
    error.name = name
    return error


def _extension_error(name):
    """A C extension counts as not installed. If nothing catches this, the report calls it `Unsupported`."""
    return _import_error(ModuleNotFoundError, f"the C extension `{name}` is not supported", name)


def _is_extension_error(error):
    return type(error) is ModuleNotFoundError and error.args == _extension_error(error.name).args


def _import_submodule(package, name):
    """Imports `package.name` if there is such a module."""
    if _class_of(package) is _class_of(_main_module()):
        if _module_global(package, "__path__") is _EXHAUSTED or _module_global(package, name) is not _EXHAUSTED:
            return
        if not _is_standard(package) and hasattr(package, name):
            return
    elif not hasattr(package, "__path__") or hasattr(package, name):
        return
    name = f"{package.__name__}.{name}"
    try:
        _import(name)
    except ModuleNotFoundError as error:
        if error.name != name or name in _modules or _is_extension_error(error):
            raise


def _import_name(module, name):
    """`from module import name`"""
    _import_submodule(module, name)
    if (value := getattr(module, name, _EXHAUSTED)) is _EXHAUSTED:
        # In a circular import, a module is not yet an attribute of its package.
        if (value := _modules.get(f"{module.__name__}.{name}")) is None:
            raise _import_error(ImportError, f"cannot import name '{name}' from '{module.__name__}'", module.__name__)
    return value


def _import_all(module, importer):
    """`from module import *`"""
    importer = _Globals(_calling_module()) if importer is None else importer
    is_ours = _class_of(module) is _class_of(_main_module())
    names = _module_global(module, "__all__") if is_ours and _is_standard(module) else getattr(module, "__all__", _EXHAUSTED)
    if names is _EXHAUSTED:
        names = [name for name in (_module_names(module) if is_ours and module not in _withheld else module.__dict__) if not name.startswith("_")]
    for name in names:
        _import_submodule(module, name)
        importer[name] = getattr(module, name)


def _absolute_name(name, package, level):
    if not package:
        raise ImportError("attempted relative import with no known parent package")
    parts = package.rsplit(".", level - 1)
    if len(parts) < level:
        raise ImportError("attempted relative import beyond top-level package")
    return f"{parts[0]}.{name}" if name else parts[0]


def __import__(name, globals=None, locals=None, fromlist=(), level=0):
    if not isinstance(name, str):
        raise TypeError("module name must be a string")
    if level < 0 or not (name or level):
        raise ValueError("level must be >= 0" if level else "Empty module name")
    absolute = _absolute_name(name, globals.get("__package__"), level) if level else name
    # The compiler refuses an `import` statement of such a name.
    if _find_or_request(f"<hiding {(top := absolute.partition('.')[0])}>"):
        _unsupported(f"importing `{top}`, a standard module that a file of the program hides,")
    module = _import(absolute)
    for each in fromlist or ():
        for inner in getattr(module, "__all__", ()) if each == "*" else (each,):
            _import_submodule(module, inner)
    if fromlist or not name:
        return module
    return _import(absolute[:len(absolute) - len(name) + len(name.partition(".")[0])])


# The builder calls the next four after the main module's top level.


def _import_early(name):
    """Imports a module that a function names: the library's to spare the agents, or the program's as a rehearsal."""
    _finished_modules.update(_modules)
    try:
        _import(name)
    except ModuleNotFoundError as error:
        if not f"{name}.".startswith(f"{error.name}."):
            raise
    _finished_modules.clear()


def _run_early(name):
    """Runs the top level of a self-contained module, which nobody can see until it is imported."""
    # A dataclass looks its module up.
    _modules[name] = _find_module(name)
    _top_level(_modules[name])()
    del _modules[name]
    _run_already.add(name)


def _keep_twins(percent):
    """Each twin comes after its parts, so the first ones need none of the others."""
    for name, twins in list(_twins.items()):
        _twins[name] = twins[:len(twins) * int(percent) // 100]


def _note_installed(package_name, /, *names):
    _installed_modules[package_name] = names


class _ModuleSpec:
    def __init__(self, name, loader, *, origin=None, loader_state=None, is_package=None):
        self.name, self.loader, self.origin, self.loader_state = name, loader, origin, loader_state
        self.submodule_search_locations = [] if is_package else None
        self.parent = name if is_package else name.rpartition(".")[0]


_ModuleSpec.__name__ = _ModuleSpec.__qualname__ = "ModuleSpec"


def _spec_of(module=None):
    module = module or _calling_module()
    if module is _main_module():
        return None
    path = _Globals(module).get("__path__")
    spec = _ModuleSpec(_module_name(module), _stub_getattr("importlib.machinery")("SourceFileLoader"), origin=module.__file__, is_package=path)
    spec.submodule_search_locations = path
    return spec


def _initialize_module(module, name, doc):
    """For an instance of `types.ModuleType`, which keeps its attributes as any other instance does."""
    module.__dict__.update(__name__=name, __doc__=doc, __package__=None, __loader__=None, __spec__=None)


def _globals_of(module):
    return _Globals(module)


def _builtins_dict():
    return _Globals(_find_module("builtins"))


def globals():
    return _Globals(_calling_module())


class _Globals:
    """A module's `__dict__`. Its globals are really in slots, so this passes for a dict without being one."""

    __stand_in__ = True
    __c_slots__ = ("_module",)
    __class__ = dict
    __hash__ = None

    def __init__(self, module):
        if _module_name(module).startswith("<"):
            _unsupported("the globals of code that `eval` or `exec` runs")
        self._module = module

    def get(self, name, default=None, /):
        value = _module_global(self._module, name) if isinstance(name, str) else _EXHAUSTED
        if isinstance(name, str) and _stands_for_module(self._module) and _cpython_lacks(own := _module_name(self._module), ""):
            if _cpython_lacks(own, name):
                return default if name.startswith("_") or value is _EXHAUSTED else value
            return _listed_value(self._module, name)
        if value is _EXHAUSTED and isinstance(name, str) and not name.startswith("_") and _module_name(self._module) == "builtins":
            # Only a node of release 0.4 or earlier comes here. Its `_is_from_library` is false for every module.
            return _CONSTANTS[name] if name in _CONSTANTS else getattr(self._module, name, default)
        if value is _EXHAUSTED and name in _withheld.get(self._module, ()):
            return getattr(self._module, name)
        return default if value is _EXHAUSTED else value

    def __contains__(self, name):
        return self.get(name, _EXHAUSTED) is not _EXHAUSTED

    def __getitem__(self, name):
        if name not in self:
            raise KeyError(name)
        return self.get(name)

    def __setitem__(self, name, value):
        if not isinstance(name, str):
            _unsupported("a global whose name is not a string")
        setattr(self._module, name, value)

    def __delitem__(self, name):
        self.pop(name)

    def pop(self, name, /, *default):
        if default and name not in self:
            return default[0]
        value = self[name]
        delattr(self._module, name)
        return value

    def setdefault(self, name, default=None, /):
        if name not in self:
            self[name] = default
        return self[name]

    def update(self, /, *others, **named):
        for name, value in dict(*others, **named).items():
            self[name] = value

    def copy(self):
        read = _listed_value if _stands_for_module(self._module) else _module_global
        return {name: read(self._module, name) for name in _listed_names(self._module)}

    def __getattr__(self, name):
        if view := {"keys": _GlobalKeys, "values": _GlobalValues, "items": _GlobalItems}.get(name):
            return lambda: view(self, getattr(dict, name))
        if name in ("clear", "popitem"):
            _unsupported(f"`{name}` of a module's `__dict__`")
        return getattr(self.copy(), name)

    def __iter__(self):
        if _stands_for_module(self._module):
            return iter(_listed_names(self._module))
        return _global_names(self._module, _listed_names(self._module))

    def __len__(self):
        return len(_listed_names(self._module))

    def __eq__(self, other):
        return self.copy() == (other.copy() if type(other) is _Globals else other)

    def __or__(self, other):
        return self.copy() | other

    def __ror__(self, other):
        return other | self.copy()

    def __repr__(self):
        return repr(self.copy())


def _stands_for_module(module: object) -> bool:
    """Whether it is ours, and stands for one of CPython's. Its own globals are then not what a program would find there."""
    return _is_from_library(module) and _module_name(module) != "waypoint"


_withheld = {}  # By module, the names of the globals whose values have lone surrogates. They are unbound.


def _withhold(name: str) -> None:
    _withheld.setdefault(_calling_module(), {})[name] = None


def _listed_names(module: object) -> list:
    for name in _withheld.get(module, ()):
        getattr(module, name)
    if not _stands_for_module(module):
        return _module_names(module)
    return _cpython_members(module).split() or _unsupported(f"listing the library's module `{_module_name(module)}`")


_CONSTANTS = {"False": False, "None": None, "True": True, "__debug__": True}


def _listed_value(module: object, name: str) -> object:
    if _module_name(module) == "builtins" and name in _CONSTANTS:
        return _CONSTANTS[name]
    if _module_name(module) == "builtins" and name in _ABSENT_BUILTINS:
        return _ABSENT_BUILTINS[name]
    # A listing must not fail for the sake of a private name, which most readers skip.
    if name.startswith("_") and name not in ("__build_class__", "__import__"):
        if (value := _module_global(module, name)) is not _EXHAUSTED:
            return value
        what = f"`{_module_name(module)}.{name}`"
        # A module with no file has a class for its loader.
        if name in ("__builtins__", "__cached__", "__spec__") or name == "__loader__" and "__file__" in _listed_names(module):
            return _UnavailableData(what)
        return _Unavailable(name, (), {"_what": what})
    return getattr(module, name)


class _UnavailableData:
    """Unlike an `_Unavailable`, it is not callable."""

    def __init__(self, what: str) -> None:
        self._what = what

    def __getattr__(self, name: str) -> object:
        if name.startswith("__"):
            raise AttributeError(name)
        _unsupported(self._what)

    def __repr__(self, *_: object) -> str:
        _unsupported(self._what)

    __getitem__ = __iter__ = __len__ = __repr__


def _global_names(module, names):
    for name in names:
        _check_global_names(module, names)
        yield name
    _check_global_names(module, names)


def _check_global_names(module, names):
    if (now := _module_names(module)) != names:
        if len(now) == len(names):
            _unsupported("replacing one global with another during a loop over them")
        raise RuntimeError("dictionary changed size during iteration")


# What a program may mention, and cannot use.


class _Unavailable(type):
    """The class of the names in a module that needs the host. Each is a class, so that a program can
    inherit from it, catch it and use it in an annotation. Any other use is `Unsupported`."""

    def __call__(cls, /, *args, **keywords):
        first = [each for each in _mro(cls) if _class_defines(each, "_what")][0]
        _unsupported(first._what)

    def __getattr__(cls, name):
        if name.startswith("__"):
            raise AttributeError(name)
        cls()

    def __or__(cls, other):
        return _union(cls, other) if other is None or isinstance(other, type) and type(other) is not _Unavailable else cls()

    def __ror__(cls, other):
        return _union(other, cls) if other is None or isinstance(other, type) else cls()

    def __getitem__(cls, key):
        return _generic_alias(cls, key)

    def __eq__(cls, other):
        return cls is other if isinstance(other, type) or other is None else cls()

    __hash__ = object.__hash__
    __repr__ = __bool__ = __len__ = __iter__ = __contains__ = __index__ = __float__ = __enter__ = __exit__ = __call__
    __setitem__ = __delitem__ = __lt__ = __le__ = __gt__ = __ge__ = __neg__ = __invert__ = __call__
    __add__ = __radd__ = __sub__ = __rsub__ = __mul__ = __rmul__ = __and__ = __rand__ = __call__
    __truediv__ = __rtruediv__ = __floordiv__ = __rfloordiv__ = __mod__ = __rmod__ = __xor__ = __rxor__ = __int__ = __call__


def _stub_getattr(module_name):
    """A `__getattr__` for a module, which gives a stand-in for each name that the module lacks."""
    made = {}

    def __getattr__(name):
        if name.startswith("_" if module_name == "posix" else "__") or _cpython_lacks(module_name, name):
            raise AttributeError(f"module {module_name!r} has no attribute {name!r}")
        if name not in made:
            is_error = name.lower().endswith(("error", "exception", "timeout", "expired", "warning"))
            what = f"`{module_name}.{name}`, which needs the host or CPython's own C code,"
            made[name] = _Unavailable(name, (Exception,) * is_error, {"_what": what, "__module__": module_name})
        return made[name]

    return __getattr__


def _refusal(name):
    def refuse(*args, **keywords):
        _unsupported(f"the builtin `{name}`")

    refuse.__name__ = refuse.__qualname__ = name
    return staticmethod(refuse)


input, breakpoint, help, aiter, anext = [_refusal(_name) for _name in "input breakpoint help aiter anext".split()]

# A listing must not fail for the sake of these, so each is something that can only be called, in vain.
_ABSENT_BUILTINS = {_name: _refusal(_name) for _name in ("copyright", "credits", "license")}

# What comes before a package's `__file__` once that is made absolute.
_PROGRAM_ROOT = "/program/"


def _files_with(path):
    """The module `_files`, if the path is one of its own."""
    if method := _special(path, "__fspath__"):
        path = method()
    if isinstance(path, str) and "_files" in _modules and path in _modules["_files"]._temporary_files:
        return _modules["_files"]
    if not isinstance(path, str):
        return None
    package = path.removeprefix(_PROGRAM_ROOT).partition("/")[0]
    # A path that an installed module looks at brings in no package of the program's that nothing has imported.
    is_foreign = _is_building() and package not in _modules and _is_for_package() and _find_or_request(f"<own {package}>")
    if (_find_module if is_foreign else _find_or_request)(name := f"<files of {package}>"):
        return _import(name).files


def open(file, *args, **keywords):
    return (_files_with(file) or _unsupported("the builtin `open`")).open(file, *args, **keywords)


def exit(code=None):
    raise SystemExit(code)


quit = exit


class _Coroutine:
    """What calling an `async def` gives. Its body never runs."""

    __module__ = "builtins"

    def close(self):
        pass

    def send(self, /, *_):
        _unsupported("running an `async def`")

    throw = __await__ = send
    cr_await = cr_code = cr_frame = cr_origin = cr_running = cr_suspended = property(send)


class _AsyncGenerator:
    __module__ = "builtins"
    __aiter__ = __anext__ = asend = athrow = aclose = _Coroutine.send
    ag_await = ag_code = ag_frame = ag_running = property(_Coroutine.send)


_Coroutine.__name__ = _Coroutine.__qualname__ = "coroutine"
_AsyncGenerator.__name__ = _AsyncGenerator.__qualname__ = "async_generator"
