"""Corners of the library in which Waypoint once differed from CPython."""

import copy
import json
from collections import defaultdict, deque, namedtuple

queue, seen = deque("abcd"), []
for item in queue:
    seen.append(item)
    queue.reverse()
print(seen)


class Ring(deque):
    def __init__(self):
        self._ring = "mine"


class Counts(defaultdict):
    pass


ring = Ring()
ring.append(1)
print(ring, vars(ring), vars(Counts(int)), Counts.__new__(Counts).default_factory)

try:
    json.loads("[1,")
except json.JSONDecodeError as error:
    print(copy.copy(error), copy.copy(error).pos)

Row = namedtuple("Row", "sku count depot")
print(Row.__new__.__defaults__)
Row.__new__.__defaults__ = (None,) * 3
print(Row(), Row("bolts", depot="north"))


def ignoring_case(cls):
    cls.__eq__ = lambda self, other: print("asked") or self.lower() == other.lower()
    return cls


@ignoring_case
class Code(str):
    pass


print(len({Code("a"), Code("a"), Code("A")}))
