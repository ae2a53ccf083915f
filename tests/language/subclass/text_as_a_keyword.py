# A keyword keeps its class in a dict, and still names a parameter or an attribute.

import collections
import dataclasses
import enum
import functools
import types


class Column(str, enum.Enum):
    UNITS = "units"
    LONG = "units_in_the_depot"
    KEY = "key"


def label(**fields):
    return fields


class Row:
    units = 0

    def __init__(self, **fields):
        self.__dict__.update(fields)


@dataclasses.dataclass
class Record:
    units: int
    units_in_the_depot: int


changes = {Column.UNITS: 3, Column.LONG: 4}
print(label(**changes), label.__call__(**changes), functools.partial(label, **changes)())
print(dict(**changes), dict({"units": 1}, **changes), dict(((n, n) for n in [1]), **changes))
print((lambda units, **rest: (units, rest))(**changes))
print(sorted([1, -2], **{Column.KEY: abs}), "{units} {units_in_the_depot}".format(**changes))
for kind in Row, Record, types.SimpleNamespace, collections.namedtuple("Pair", "units units_in_the_depot"):
    it = kind(**changes)
    print([(it.units, it.units_in_the_depot, hasattr(it, "units")) for _ in range(3)])
row = Row(**changes)
row.units += 1
print(vars(row))
made = type("Settings", (), label(**changes))
print(made.units, Column.UNITS in vars(made), {name: it for name, it in vars(made).items() if name[0] != "_"})
for holder in Row(), lambda: None:
    for name, value in changes.items():
        setattr(holder, name, value)
    print(holder.units, holder.units_in_the_depot, vars(holder))


class Folded(str):
    def __hash__(self):
        return hash(self.lower())

    def __eq__(self, other):
        return self.lower() == other.lower()


class Wrapper:
    def __new__(cls, **fields):
        return label(**fields)


headers = {"first": 0, Folded("Accept"): 1, "plain": 2, Folded("Content-Length"): 3}
for make in label, dict, Wrapper, functools.partial(label, first=1), collections.OrderedDict, collections.Counter:
    made = make(**headers)
    print([type(name).__name__ for name in made], made["accept"], made[Folded("CONTENT-LENGTH")], "Accept" in made)
print(dict({"accept": 0}, **headers), dict(iter([("accept", 0)]), **headers), dict(headers, accept=5))
print((lambda Accept, **rest: (Accept, rest))(**headers))
