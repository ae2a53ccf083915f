import collections
import dataclasses


@dataclasses.dataclass(frozen=True, order=True)
class Item:
    qty: int = 0


Pair = collections.namedtuple("Pair", "left right")
for generated in Item, Pair:
    print(sorted(vars(generated)), len(vars(generated)))
