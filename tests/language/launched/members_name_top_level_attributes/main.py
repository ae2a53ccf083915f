"""The build keeps such attributes under plain names, and an agent finds their classes again."""

import copy
import enum
import types

from waypoint import travel


class Field(str, enum.Enum):
    RATE = "rate"


class Row:
    def __init__(self, **fields):
        self.__dict__.update(fields)


def tool():
    pass


FIELDS = {Field.RATE: 5}
ROW, COPIED, SETTINGS = types.SimpleNamespace(**FIELDS), Row(**FIELDS), type("Settings", (), FIELDS)
setattr(tool, Field.RATE, 5)


def main():
    holders = [ROW, copy.copy(COPIED), SETTINGS, tool]
    before = [str(next(iter(vars(it)))) for it in holders]
    travel("depot-1")
    return before + [it.rate for it in holders]


# CPython 3.11 gives: ["Field.RATE","Field.RATE","Field.RATE","Field.RATE",5,5,5,5]
