# What CPython's C puts into a longer text is taken as it is, even if it is of a subclass of `str`.

import collections
import dataclasses
import datetime
import functools
import itertools
import operator
import types


class Markup(str):
    def __add__(self, other):
        return "added"

    __radd__ = __add__

    def __format__(self, spec):
        return "formatted"


class Field:
    def __repr__(self):
        return Markup("<b>")

    __str__ = __repr__

    def __call__(self):
        pass


class Zone(datetime.tzinfo):
    __repr__ = Field.__repr__


def with_files(error, **files):
    for name, file in files.items():
        setattr(error, name, file)
    return error


it = Field()
for value in (
    {"a": it},
    {it: 1},
    [it],
    (it,),
    {it},
    collections.namedtuple("Row", "a")(it),
    collections.defaultdict(it, a=it),
    collections.deque([it]),
    collections.OrderedDict(a=it),
    types.SimpleNamespace(a=it),
    functools.partial(it, it, a=it),
    operator.methodcaller("m", it, a=it),
    itertools.repeat(it),
    OSError(it, it),
    with_files(OSError(1, it), filename=it),
    with_files(OSError(1, "text"), filename=it, filename2=it),
    datetime.datetime(2000, 1, 1, tzinfo=Zone()).__repr__(),
    # Its `__repr__` is an f-string.
    dataclasses.make_dataclass("Record", ["a"])(it),
):
    print(value)
try:
    collections.deque().index(it)
except ValueError as error:
    print(error)
