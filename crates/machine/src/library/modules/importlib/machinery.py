"""`importlib.machinery`, for finders that make modules of their own."""

__getattr__ = _stub_getattr(__name__)
ModuleSpec = _ModuleSpec
