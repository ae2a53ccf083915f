for value in (None, True, 1, 2**70, 1.5, "a", b"a", [], (), {}, set(), range(1), ..., NotImplemented, int):
    print(type(value), callable(value), isinstance(value, (int, float)))
for kind in (bool, int, float, str, bytes, list, tuple, dict, set):
    print(kind.__name__, repr(kind()), type(kind()) is kind)
print(type(None)(), type([])("ab"), {int: "i"}[type(1)])
