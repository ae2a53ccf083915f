"""The names of the attributes that a top level has set keep their class, also in a dict that the program holds itself."""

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
SHARING = Row()
SHARING.__dict__ = FIELDS
LISTED = vars(Row(**FIELDS))


def main():
    holders = [ROW, copy.copy(COPIED), SETTINGS, tool]
    before = [str(next(iter(it))) for it in [FIELDS, LISTED, *map(vars, holders)]]
    travel("depot-1")
    return before + [it.rate for it in holders]


# CPython 3.11 gives: ["Field.RATE","Field.RATE","Field.RATE","Field.RATE","Field.RATE","Field.RATE",5,5,5,5]
