import dataclasses
import enum
import functools
import itertools
from collections import Counter, defaultdict
from datetime import timedelta
from decimal import ROUND_UP, Decimal, Inexact, getcontext, localcontext


def noisy(name, count):
    for number in range(count):
        print(name, number)
        yield number


for left, right in (2, 3), (3, 2), (0, 1):
    print([pair for pair in zip(noisy("left", left), noisy("right", right))])
print([a * b for a, b in zip(reversed("abc"), itertools.cycle((3, 1)))])
print([pair for pair in zip(enumerate("ab"), noisy("beside", 3))], [pair for pair in zip(*[noisy("twice", 3)] * 2)])
try:
    for pair in zip(noisy("strict", 1), "ab", strict=True):
        print(pair)
except ValueError as error:
    print(error)


class Stage(enum.IntEnum):
    NEW, DONE = range(2)


class Guarded:
    def __get__(self, instance, owner):
        return "guarded"

    def __delete__(self, instance):
        pass


@dataclasses.dataclass
class Order:
    stage: Stage = Stage.NEW
    guarded = Guarded()

    @functools.cached_property
    def total(self):
        print("computing")
        return 7


order = Order(Stage.DONE)
order.__dict__["guarded"] = "own"
print([order.stage, order.total, order.total, order.guarded])


class Keys:
    same = "a"


for event in {"a": 1, "b": [1]}, {"a": True, "b": (1, 2, 3)}, {"a": "x", 1.0: 2}, {"a": 1.5, "c": 1}, {"b": 1}, Counter("ab"), []:
    try:
        match event:
            case {"a": int(number), "b": [first]}:
                print("one", number, first)
            case {"a": int(number), "b": [first, *rest]}:
                print("many", number, first, rest)
            case {1: number, "a": str(text)}:
                print("mixed", number, text)
            case {"a": _, Keys.same: _}:
                print("twice")
            case _:
                print("other")
    except ValueError as error:
        print(error)


class Tagged(dict):
    def __init__(self, tag, **items):
        print(self)
        self.tag = tag


print(Tagged("t", a=1), Tagged("u").tag, Counter("aba"), defaultdict(list, a=[1]))
nan = float("nan")
print((nan, 1) == (nan, 1), (1, 2) == (1.0, 2), (1, 2) == (1, 3), {"a": 1, "b": 2} == {"b": 2, "a": 1}, {"a": 1} == {"a": True})
print({1, 9, 17} | frozenset({2, 1}), frozenset({1, 9}) ^ {9, 3}, sorted({"a", "b"} - {"b"}), True in (None, 1), None in (0, None))
with localcontext() as context:
    context.prec, context.rounding = 3, ROUND_UP
    print(sum([Decimal("1.234"), 2, Decimal("0.001")]), context.flags[Inexact], "{:.1f} {}".format(Decimal("0.01"), order))
print(getcontext().flags[Inexact], getcontext().rounding, sum([timedelta(1)] * 2, timedelta()))
