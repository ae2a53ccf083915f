class Base:
    def __add__(self, other):
        return "Base.add"

    def __radd__(self, other):
        return "Base.radd"

    def __lt__(self, other):
        return "Base.lt"

    def __gt__(self, other):
        return "Base.gt"


class Overriding(Base):
    def __radd__(self, other):
        return "Overriding.radd"


class Inheriting(Base):
    pass


print(Base() + Overriding(), Base() + Inheriting(), Overriding() + Overriding())
print(Base() < Inheriting(), Inheriting() < Base(), Base() < Base())
