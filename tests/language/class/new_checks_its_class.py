# Each built-in `__new__` makes only its own kind of instance.
class Plain:
    pass


class Items(list):
    pass


class Problem(KeyError):
    pass


for owner in object, int, list, dict, Exception:
    for cls in Plain, Items, Problem, int, bool, 1:
        try:
            print(owner.__name__, type(owner.__new__(cls)).__name__)
        except TypeError:
            print(owner.__name__, "TypeError")
