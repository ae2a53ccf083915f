from __future__ import annotations

import typing

WIDE = False


class Lane:
    either: int | (str if WIDE else bytes)
    first: (str if not WIDE else bytes) | None
    chosen: (list if not WIDE else set)[int]
    fallback: (int or str) | None
    called: (lambda: int)()
    signed: typing.Literal[-(1 + 2), -(0 or 1), 1 | 2 + 4, (1 | 2) | (4 | 8), -2 ** 2]


def rate(long: (int if WIDE  # This is rare.
                else float)): ...


print(Lane.__annotations__)
print(typing.get_type_hints(Lane), typing.get_type_hints(rate))
