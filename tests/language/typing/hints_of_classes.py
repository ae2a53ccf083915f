from dataclasses import dataclass
from typing import NamedTuple, get_type_hints


@dataclass
class Line:
    sku: str
    counts: "list[int]"


class Point(NamedTuple):
    x: int


print(get_type_hints(Line), get_type_hints(Point), get_type_hints(int))
