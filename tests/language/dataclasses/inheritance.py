from dataclasses import dataclass


@dataclass
class Base:
    a: int
    b: int = 2


@dataclass()
class Child(Base):
    c: int = 3
    b: int = 20


class Plain(Base):
    pass


@dataclass(eq=False)
class Custom:
    a: int

    def __repr__(self):
        return "custom"


print(Child(1), Child(1, 2, 4), Plain(1), Plain(1) == Base(1), Custom(1), Custom(1) == Custom(1))
