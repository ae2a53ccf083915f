"""A class stays hashable when a decorator gives it an `__eq__`."""


def by_code(cls):
    cls.__eq__ = lambda self, other: self.code == other.code
    return cls


@by_code
class Depot:
    code = "north"


def main():
    try:
        return len({Depot()})
    except TypeError:
        return "TypeError"


print(main())
