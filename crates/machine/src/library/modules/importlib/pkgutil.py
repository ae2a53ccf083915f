"""`pkgutil`."""

from importlib.resources import read_binary as _read_binary

__getattr__ = _stub_getattr(__name__)


def get_data(package, resource):
    module = _import(package)
    return _read_binary(module if hasattr(module, "__path__") else module.__package__, resource)


def iter_modules(path: "list | None" = None, prefix: str = "") -> object:
    """The modules in the directories of packages whose data has shipped."""
    import os
    from collections import namedtuple

    if path is None:
        _unsupported("listing all installed modules, which needs the host,")
    info = namedtuple("ModuleInfo", "module_finder name ispkg")
    for directory in path:
        for name in os.listdir(directory):
            if name.endswith(".py") and name != "__init__.py" and "." not in name[:-3]:
                yield info(None, prefix + name[:-3], False)
            elif "." not in name and os.path.isfile(f"{directory}/{name}/__init__.py"):
                yield info(None, prefix + name, True)
