"""The `__setattr__` and `__getattribute__` of a subclass never see the state of a class that CPython writes in C."""

import copy
import io
from dataclasses import dataclass
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from itertools import chain


class Immutable:
    def __setattr__(self, name, value):
        raise AttributeError(f"cannot set {name}")


values = [(Decimal, [it]) for it in ("1.5", 3, 0.5, Decimal(2), "NaN")]
values += [(date, [2026, 1, 2]), (datetime, [2026, 1, 2]), (time, [1]), (timedelta, [1])]
for base, arguments in values:
    value = type("Mine", (Immutable, base), {})(*arguments)
    print(value, copy.deepcopy(value), len({value, value}))
print(list(type("Mine", (Immutable, chain), {})("ab", "c")), type("Mine", (Immutable, io.StringIO), {})("text").read())
try:
    value._own__ = 1
except AttributeError as error:
    print(error)


@dataclass(frozen=True)
class Money(Decimal):
    amount: int


print(Money(3) * 2)


class Discreet:
    def __getattribute__(self, name):
        if name.startswith("_") and not name.startswith("__"):
            raise AttributeError(f"{name} is private")
        return super().__getattribute__(name)


number, day = type("Mine", (Discreet, Decimal), {})(2), type("Mine", (Discreet, date), {})(2026, 1, 2)
print(number, number.sqrt(), number.is_zero(), day, day + timedelta(1))
