"""A slot hides what a base has under its name, and is not in `vars`."""

import abc


class Item(abc.ABC):
    @property
    @abc.abstractmethod
    def sku(self): ...


class Box(Item):
    __slots__ = ("sku",)

    def __init__(self, sku):
        self.sku = sku


def main():
    return [Box("bolts").sku, vars(Box("bolts"))]


print(main())
