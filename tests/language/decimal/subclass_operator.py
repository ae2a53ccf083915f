"""A subclass of `Decimal` that overrides `+` can still subtract, and a member of an enum of decimals can be converted and copied."""

import copy
import enum
from decimal import Decimal, getcontext


class Money(Decimal):
    def __add__(self, other):
        return Money(super().__add__(other))


class Vat(Decimal, enum.Enum):
    STANDARD = "0.19"


def main():
    return [str(getcontext().add(Money(1), 2)), str(Money(1) - 10**30), float(Vat.STANDARD), copy.deepcopy(Vat.STANDARD).name]


print(main())
