from __future__ import annotations

import typing

limit: int|None = None


def rate(zones: dict[ str,list[int] ], mode: typing.Literal["sea", -1], *rest: tuple[()]) -> (int): ...


print(__annotations__, rate.__annotations__, typing.get_type_hints(rate))
