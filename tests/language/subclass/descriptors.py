from dataclasses import dataclass


class classproperty(property):
    def __get__(self, instance, owner):
        return self.fget(owner)


class Checked(property):
    def __init__(self, *parts):
        super().__init__(*parts)
        self.writes = 0

    def __set__(self, instance, value):
        self.writes += 1
        super().__set__(instance, abs(value))


class Plain(property):
    pass


class Marked(classmethod):
    __isabstractmethod__ = True

    def __init__(self, function):
        super().__init__(function)


class Static(staticmethod):
    pass


class Crate:
    @classproperty
    def kind(cls):
        return cls.__name__

    @Checked
    def tons(self):
        return self._tons

    @tons.setter
    def tons(self, value):
        self._tons = value

    @tons.deleter
    def tons(self):
        print("deleted")

    fixed = Plain(lambda self: 1)

    @Marked
    def make(cls):
        return cls.kind

    @Static
    def double(n):
        return 2 * n


crate = Crate()
for _ in range(2):
    crate.tons = -3
    crate.__dict__["fixed"] = 2
    print(Crate.kind, crate.kind, crate.tons, crate.fixed, Crate.make(), crate.make(), crate.double(2), Crate.double(3))
del crate.tons
try:
    crate.fixed = 3
except AttributeError:
    print("no setter")
own = vars(Crate)
print(type(Crate.tons).__name__, Crate.tons.writes, isinstance(Crate.fixed, property), Crate.fixed.fset, Crate.tons in {Crate.tons})
print(own["make"].__isabstractmethod__, own["double"].__isabstractmethod__, own["double"](4), own["make"].__func__.__name__)
print(own["double"].__name__, callable(own["double"]), callable(own["fixed"]), Crate.fixed == Crate.fixed, Crate.fixed != Crate.tons)
print(bool(Crate.fixed), [Crate.fixed] == [Crate.tons], repr(own["double"])[:14], "Plain object" in repr(Crate.fixed))


@dataclass
class Base:
    tons: int


class Guarded(Base):
    tons = Plain(lambda self: self._tons, lambda self, value: setattr(self, "_tons", value + 1))


print(Guarded(1).tons, Guarded(1) == Guarded(1))
