import collections
import dataclasses
import math

from waypoint import me, receive, ref, send, spawn

ITEMS = ["top"]
UNCHANGED = {"key": [0]}
NESTED = (ITEMS, "a string too long to fit in a value")
KEY = ("north", 1)
COUNTS = collections.Counter()
NUMBERS = (number for number in range(10))
ERROR = ValueError("made once")
owner = "top"


class Settings:
    mode = "top"

    def add(self, items):
        items.append("server")
        ITEMS.append("kept")
        return ITEMS, SETTINGS


@dataclasses.dataclass
class Point:
    x: int


class Colour(int):
    """It keeps its members where CPython's `enum` does."""

    _member_map_ = {}


SETTINGS, ORIGIN, RED = Settings(), Point(0), Colour(1)
SETTINGS.name = "top"


def whose():
    return owner


def change_all(name):
    global owner
    owner = Settings.mode = SETTINGS.name = ORIGIN.x = name
    ITEMS.append(name)
    COUNTS[name] += 1


def sender(parent):
    change_all("sender")
    next(NUMBERS)
    send(parent, (math, Settings, whose, SETTINGS, RED, ERROR))
    send(parent, (ITEMS, NESTED, UNCHANGED, ORIGIN, COUNTS, NUMBERS, [{KEY: n} for n in range(3)]))
    return ITEMS, next(NUMBERS)


def main():
    child = spawn(sender, me())
    change_all("receiver")
    own = receive()
    print([one in {other} if other is SETTINGS else one is other for one, other in zip(own, (math, Settings, whose, SETTINGS, RED, ERROR))])
    print(own[1].mode, own[2](), own[3].name)

    items, nested, unchanged, origin, counts, numbers, records = receive()
    print(items, items is ITEMS, nested[0] is items, origin, type(origin) is Point, counts)
    print(records, records[2][KEY], next(numbers), next(numbers))
    items.append("copy")
    unchanged["key"].append(1)
    print(child.join())
    print(ITEMS, UNCHANGED, ORIGIN, COUNTS, next(NUMBERS), owner)

    items, settings = ref(Settings()).add(ITEMS)
    print(items, ITEMS, settings is SETTINGS)
