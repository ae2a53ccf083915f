"""`importlib.util`."""

__getattr__ = _stub_getattr(__name__)


def spec_from_loader(name, loader, *, origin=None, is_package=None):
    if is_package is None and hasattr(loader, "is_package"):
        is_package = loader.is_package(name)
    return _ModuleSpec(name, loader, origin=origin, is_package=is_package)


def find_spec(name, package=None):
    """It tells whether a module is installed."""
    if name.startswith("."):
        _unsupported("`find_spec` with a relative name")
    package_name = name.rpartition(".")[0]
    if package_name and not hasattr(_import(package_name), "__path__") and name not in _modules:
        raise _import_error(ModuleNotFoundError, f"__path__ attribute not found on {package_name!r} while trying to find {name!r}", name)
    if name not in _modules and _find_or_request(name) is None:
        if _is_absent(name):
            return None if package_name else _check_search_path(name, False)
        if package_name not in _installed_modules:
            _unsupported(f"looking for `{name}`, which did not ship with the program,")
    return _FoundSpec(name)


class _FoundSpec(_ModuleSpec):
    """What CPython learns from a module's file is known here only once its top level has run."""

    def __init__(self, name: str) -> None:
        self.name, self.loader, self.loader_state = name, _Loader(), None

    def __getattr__(self, attribute: str) -> object:
        if attribute not in ("cached", "has_location", "origin", "parent", "submodule_search_locations"):
            raise AttributeError(f"'ModuleSpec' object has no attribute {attribute!r}")
        module = _modules.get(self.name)
        if attribute == "cached" or _class_of(module) is not _class_of(_main_module()) or _is_from_library(module) or module is _main_module():
            _unsupported(f"`{attribute}` of the spec of `{self.name}`, or of any module that is not imported yet,")
        spec = _spec_of(module)
        return spec.origin is not None if attribute == "has_location" else getattr(spec, attribute)


_FoundSpec.__name__ = _FoundSpec.__qualname__ = "ModuleSpec"


class _Loader:
    def exec_module(self, module: object) -> None:
        if type(module) is not type(_main_module()) or not _module_name(module).endswith("<copy>"):
            _unsupported("running a module in another that `module_from_spec` did not make")
        _run_copy(module)


def module_from_spec(spec: object) -> object:
    return _take_copy(spec.name, f"`importlib.util.module_from_spec` for `{spec.name}`")
