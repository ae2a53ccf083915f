from collections import OrderedDict
from enum import Enum


class Status(str, Enum):
    label: str
    OK: str = "ok"
    SHORT = "short"


class Ordered(type):
    @classmethod
    def __prepare__(cls, name, bases):
        return OrderedDict()


class Rates(metaclass=Ordered):
    by_country = {"de": 19}
    standard: int = by_country["de"]


print(list(Status), Status.__annotations__)
print(Rates.by_country, Rates.standard, Rates.__annotations__)
