"""`pkgutil`."""

from importlib.resources import read_binary as _read_binary

__getattr__ = _stub_getattr(__name__)


def get_data(package, resource):
    module = _import(package)
    return _read_binary(module if hasattr(module, "__path__") else module.__package__, resource)
