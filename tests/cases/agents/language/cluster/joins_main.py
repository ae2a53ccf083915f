"""A child joins `main`, and stores what it got."""

from datetime import date
from decimal import Decimal

from waypoint import Gone, me, rebind, spawn, travel

VALUES = {
    "money": lambda: {7: (Decimal("12345678901234567.89"), date(2027, 1, 9))},
    "plain": lambda: {"a": [1, 2.0, None]},
    "shared": lambda: [[]] * 2,
    "large": lambda: ("x" * 9_000_000,),
}


def archive(parent, name):
    try:
        value = parent.join()
        seen = repr(value) == repr(VALUES[name]()) and (name != "shared" or value[0] is value[1])
    except Gone:
        seen = "gone"
    rebind("inventory").put(name, seen)


def main(name):
    spawn(archive, me(), name)
    travel("depot-1")
    return VALUES[name]()
