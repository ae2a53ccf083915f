import inspect
from dataclasses import dataclass, field


@dataclass
class Parcel:
    weight: int
    count: int = 2
    zone: str = field(default="north", kw_only=True)


@dataclass
class Load:
    parcels: list = field(default_factory=list)


@dataclass
class Pallet(Parcel):
    pass


def attempt(*args, **keywords):
    try:
        print(Parcel(*args, **keywords))
    except TypeError as error:
        print(error)


for defaults in (7, 8), (9,), None, (1, 2, 3):
    Parcel.__init__.__defaults__ = defaults
    print(Parcel.__init__.__defaults__)
    attempt()
    attempt(1)
Parcel.__init__.__defaults__ = 5, 6
Parcel.__init__.__kwdefaults__ = {"zone": "south"}
print(Parcel(), Pallet(1), Parcel.count, inspect.signature(Parcel))
del Parcel.__init__.__kwdefaults__
attempt()
Load.__init__.__defaults__ = (None,)
print(Load())
try:
    Load.__init__.__defaults__ = [1]
except TypeError as error:
    print(error)
