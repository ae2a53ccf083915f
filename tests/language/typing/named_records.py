from typing import NamedTuple, TypedDict


class Point(NamedTuple):
    x: int
    y: int = 0


class Row(TypedDict):
    sku: str


p = Point(1)
x, y = p
print(p, p.x, p[1], p == (1, 0), p._replace(y=2), p._asdict(), Point._fields)
print(Row(sku="a"))
