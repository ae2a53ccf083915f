import array
import decimal
import hashlib
import itertools
import json
import math
import struct
from collections import Counter, defaultdict, deque
from dataclasses import asdict, dataclass


def forever(value=0):
    while True:
        yield value


def times(count, function, value):
    for _ in range(count):
        value = function(value)
    return value


def cycle(container, key):
    container[key] = container
    return container


def doubling(make, depth=100):
    """A few objects with 2**depth paths through them."""
    return times(depth, lambda inner: make((inner, inner)), ())


def started(iterator):
    next(iterator)
    return iterator


def outlived(container, view):
    """An iterator whose container has been emptied under it."""
    iterator = started(view(container))
    container.clear()
    return iterator


class Box:
    def __init__(self, item=None):
        self.item = item


@dataclass(order=True)
class Record:
    item: object


@dataclass(unsafe_hash=True)
class Key:
    item: object


class Liar:
    """Its special methods all return one value, whatever they ought to."""

    def __init__(self, answer):
        self.answer = answer

    def reply(self, *arguments):
        return self.answer

    __len__ = __index__ = __int__ = __float__ = __bool__ = __repr__ = __str__ = __format__ = reply
    __iter__ = __next__ = __getitem__ = __lt__ = __eq__ = __call__ = __round__ = keys = reply


class Vandal:
    """Empties the list that it is in whenever it is looked at."""

    def __init__(self, home):
        self.home = home

    def strike(self, *arguments):
        self.home.clear()
        return 0

    def __repr__(self):
        return str(self.strike())

    __eq__ = __lt__ = __index__ = __float__ = __radd__ = __len__ = strike


def vandalised():
    home = []
    home.extend(Vandal(home) for _ in range(5))
    return home


class Hashed:
    def __init__(self, number):
        self.number = number

    def __hash__(self):
        return self.number

    def __eq__(self, other):
        return self.number == other


def subclass(base):
    class Derived(base):
        pass

    return Derived


def repeat(function):
    while True:
        function()


def at_depth(depth, function):
    return at_depth(depth - 1, function) if depth else function()


def attempt(function):
    try:
        function()
    except Exception as error:
        return error
