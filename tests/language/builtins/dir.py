class Base:
    shared = 1

    def method(self):
        self.own = 2


class Derived(Base):
    pass


class Slotted:
    __slots__ = ("x", "y")


class Custom:
    def __dir__(self):
        return ("b", "a")


item = Derived()
item.method()
for value in item, Derived, Slotted(), Custom(), Custom, [], int, True, "", ValueError(), Base.method:
    print(dir(value))
