"""A class inherits the `__init__` of a protocol."""

from typing import Protocol


class Priced(Protocol):
    def __init__(self):
        self.rate = 3


class Parcel(Priced):
    pass


def main():
    return getattr(Parcel(), "rate", None)


print(main())
