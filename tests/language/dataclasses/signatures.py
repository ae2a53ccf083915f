"""A dataclass and a named tuple have their fields as parameters, and the defaults of a named tuple can be replaced."""

import inspect
from collections import namedtuple
from dataclasses import dataclass


@dataclass
class Line:
    sku: str


Row = namedtuple("Row", "sku count", defaults=[1])


def main():
    names = [list(inspect.signature(each).parameters) for each in (Line, Row)]
    Row.__new__.__defaults__ = (5,)
    return [names, Row("bolts").count]


print(main())
