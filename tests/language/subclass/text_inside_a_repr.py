# What CPython's C puts into a longer text is taken as it is, even if it is of a subclass of `str`.

import collections
import dataclasses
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
    OSError(1, it, it),
    OSError(1, "text", it, None, it),
    # Its `__repr__` is an f-string.
    dataclasses.make_dataclass("Record", ["a"])(it),
):
    print(value)
