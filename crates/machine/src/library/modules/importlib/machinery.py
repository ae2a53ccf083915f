"""`importlib.machinery`, for finders that make modules of their own."""

__getattr__ = _stub_getattr(__name__)


class ModuleSpec:
    def __init__(self, name, loader, *, origin=None, loader_state=None, is_package=None):
        self.name, self.loader, self.origin, self.loader_state = name, loader, origin, loader_state
        self.submodule_search_locations = [] if is_package else None
