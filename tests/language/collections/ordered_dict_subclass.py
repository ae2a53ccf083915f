"""`dict` and `**` read a subclass of `OrderedDict` through its `__getitem__`."""

from collections import OrderedDict


class InGrams(OrderedDict):
    def __getitem__(self, key):
        return super().__getitem__(key) * 1000


def main():
    return [dict(InGrams(bolts=2)), {**InGrams(bolts=2)}]


print(main())
