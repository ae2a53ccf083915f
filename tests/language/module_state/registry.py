"""State of every kind, for the other programs here to change."""

import functools
import itertools

HANDLERS = {}
SEEN = set()
LOG = ["start"]
TABLE = {number: str(number) for number in range(20)}
NUMBERS = (number * number for number in range(10))
LETTERS = iter("abcdef")
SERIALS = itertools.count(1)
ERROR = ValueError("made once")
level = 0


def register(function):
    global level
    level += 1
    HANDLERS[function.__name__] = function
    return function


class Base:
    kinds = []
    made = 0

    def __init_subclass__(cls):
        Base.kinds.append(cls)

    def __init__(self):
        Base.made += 1

    def describe(self):
        return "plain"


class Child(Base):
    pass


DEFAULT = Child()


def remember(item, seen=[]):
    seen.append(item)
    return seen


def make_counter():
    count = 0

    def counter():
        nonlocal count
        count += 1
        return count

    return counter


counter = make_counter()


@functools.lru_cache(maxsize=4)
def fibonacci(n):
    return n if n < 2 else fibonacci(n - 1) + fibonacci(n - 2)


def read_level():
    return level
