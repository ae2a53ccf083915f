from dataclasses import dataclass


@dataclass(frozen=True)
class Item:
    weight: int


ITEMS = [Item(n) for n in range(30_000)]
