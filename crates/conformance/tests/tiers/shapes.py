# What each random program of shapes.rs begins with.

import collections
import dataclasses
import functools
import operator  # noqa: F401
import os  # noqa: F401

notes = 0


def show(value):
    kind = type(value)
    if kind is tuple or kind is list:
        return kind(map(show, value))
    if kind is dict:
        return [(show(key), show(item)) for key, item in value.items()]
    if value is None or kind in (int, bool) or kind is str and " at 0x" not in value:
        return value
    if issubclass(kind, type):
        return "class " + type.__getattribute__(value, "__name__")
    return "a " + kind.__name__ if kind.__module__ == __name__ else "something"


def note(*values):
    global notes
    print(show(values))
    # This ends a loop over an object that has only a `__getitem__`.
    if (notes := notes + 1) > 9:
        raise IndexError


def wrapped(function):
    def wrapper(*args, **named):
        return function(*args, **named)

    return wrapper


class Callable:
    def __init__(self, function):
        self.function = function

    def __call__(self, *args, **named):
        return self.function(*args, **named)


class Binding(Callable):
    def __get__(self, instance, owner=None):
        return functools.partial(self.function, instance)


class Data(Binding):
    def __set__(*args):
        note("set", args)


class Static(staticmethod):
    pass


class Property(property):
    pass


class Text(str):
    pass


class Slotted:
    __slots__ = ("x",)


@dataclasses.dataclass
class Record:
    a: int = 1
    b: int = 2


Pair = collections.namedtuple("Pair", "a b", defaults=[1, 2])


class Meta(type):
    pass


class Calling(type):
    def __call__(*args, **named):
        note("metaclass", args, named)
        return type.__call__(*args, **named)


def attempt(number, use):
    global notes
    # The second time finds whatever the first has left in a cache.
    for _ in range(2):
        try:
            notes = 0
            print(show((number, use())))
        except (TypeError, AttributeError, LookupError, ValueError, StopIteration, RecursionError) as error:
            print(show((number, type(error))))


def blank(kind):
    base = next(it for it in kind.__mro__ if it.__module__ in ("builtins", "collections") or it is Pair)
    return base.__new__(kind)
