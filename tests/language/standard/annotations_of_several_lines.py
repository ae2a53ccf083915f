from __future__ import annotations

import typing
from dataclasses import InitVar, asdict, dataclass
from typing import Annotated, ClassVar


@dataclass
class Rate:
    LIMIT: ClassVar[Annotated[int, {
        "min": 1,
        "max": 9}]] = 4
    scale: InitVar[Annotated[int, lambda value: (
        value > 0)]] = 1
    amount: Annotated[int, (1).real, 2
                      + 3] = 0


def total(parts: tuple[*(int, int if True
                         else str)]): ...


print(asdict(Rate(2, 7)), Rate.LIMIT)
print(typing.get_type_hints(Rate, include_extras=True)["amount"], typing.get_type_hints(total))
