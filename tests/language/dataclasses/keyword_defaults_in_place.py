import inspect
from dataclasses import KW_ONLY, dataclass, field


@dataclass
class Parcel:
    weight: int
    _: KW_ONLY
    depot: str
    zone: str = "north"


@dataclass(frozen=True, kw_only=True)
class Load:
    parcels: list = field(default_factory=list)


def attempt(*args, **keywords):
    try:
        print(Parcel(*args, **keywords))
    except TypeError as error:
        print(error)


defaults = Parcel.__init__.__kwdefaults__
defaults["zone"] = "south"
attempt(1)
defaults.update(depot="d1", weight=5, unknown=6)
attempt(1)
attempt()
attempt(1, zone="east")
print(inspect.signature(Parcel), Parcel.zone)
del defaults["zone"]
attempt(1)
Parcel.__init__.__kwdefaults__ = later = {}
later.update(depot="d2", zone="west")
defaults.clear()
attempt(1)
print(Load())
Load.__init__.__kwdefaults__["parcels"] = ()
print(Load())
