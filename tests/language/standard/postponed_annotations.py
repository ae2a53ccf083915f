from __future__ import annotations

import typing

limit: int|None = None


def rate(zones: dict[ str,list[int] ], mode: typing.Literal["sea", -1], *rest: tuple[()]) -> (int): ...


print(__annotations__, rate.__annotations__, typing.get_type_hints(rate))


import dataclasses
from typing import ClassVar as Shared


@dataclasses.dataclass
class Lane:
    count: Shared[int] = 0
    seed: dataclasses.InitVar[int] = 1
    ClassVar: int = 2


print([field.name for field in dataclasses.fields(Lane)], typing.List[int] is typing.List[int])
