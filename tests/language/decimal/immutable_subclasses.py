"""The `__setattr__` of a subclass never sees the state of a class that CPython writes in C."""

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
