"""The state of a class that CPython writes in C is not among the attributes of a subclass."""

from datetime import date
from decimal import Decimal


class Money(Decimal):
    def __init__(self, amount):
        self.currency = "EUR"


class Booked(date):
    def __init__(self, *_):
        self._year = "FY26"


def main():
    return [vars(Money(1)), Booked(2026, 1, 1).year]


print(main())
