# `list +=` tries the right side's `__radd__` once, and extends if that declines.
class Declines:
    def __radd__(self, other):
        print("__radd__")
        return NotImplemented

    def __iter__(self):
        yield 1


items = alias = []
items += Declines()
print(items, items is alias)
