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
    if "." in name:
        _import(name.rpartition(".")[0])
    if name in _modules or _find_or_request(name) is not None or not _is_absent(name):
        return _ModuleSpec(name, None)
    return None
