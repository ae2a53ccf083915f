class Base:
    __slots__ = ("sku", "__weakref__")


class Line(Base):
    __slots__ = ()


class Closed:
    __slots__ = ()


class Open:
    pass


# This is how `attrs` finds the slots that a class inherits.
print({name: type(getattr(Base, name)).__name__ for name in Base.__slots__})
print([hasattr(each, "__weakref__") for each in (Line, Closed, Open, int)])
