import copy


class Base:
    __slots__ = ("weight",)


class Parcel(Base):
    __slots__ = ("weight",)

    def inherited(self):
        return super().weight


parcel = Parcel()
parcel.weight = 1
try:
    parcel.inherited()
except AttributeError:
    print("unset")
Base.weight.__set__(parcel, 2)
print(parcel.weight, parcel.inherited(), Parcel.weight.__get__(parcel), copy.copy(parcel).weight)
del parcel.weight
print(hasattr(parcel, "weight"), Base.weight.__get__(parcel))
Base.weight.__delete__(parcel)


class Checked(Base):
    weight = property(Base.weight.__get__, lambda self, value: Base.weight.__set__(self, abs(value)))


checked = Checked()
checked.weight = -3
print(checked.weight)
