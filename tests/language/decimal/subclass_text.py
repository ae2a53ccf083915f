"""How a subclass of `Decimal` prints has no effect on its value."""

import copy
from decimal import Decimal


class Money(Decimal):
    def __str__(self):
        return f"{self:.2f}"


def main():
    price = Money("1.005")
    return [float(price), str(copy.deepcopy(price) * 1000)]


print(main())
