from dataclasses import dataclass
from enum import Enum

Unit = Enum("Unit", "KG")


@dataclass(frozen=True)
class Item:
    weight: int


ITEMS = [Item(n) for n in range(30_000)]
