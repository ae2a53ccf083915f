from collections import namedtuple
from collections.abc import Hashable
from dataclasses import dataclass

for number in 0, 1, -1, -2, True, 2**61 - 1, 2**61, -2**63, 10**30, -10**30, 0.5, -1.0, -0.0, 1e300, 5e-324, 3.14, -2.5e-9:
    print(hash(number), number.__hash__())
print(hash(float("inf")), hash(float("-inf")), hash(""), hash(b""), hash(()), hash((1, 2.5, (3, -1))))
print(hash(frozenset()), hash(frozenset([1, 2, (3, 4), frozenset([5])])), hash(namedtuple("P", "x y")(1, 2)))
long = "a string that is too long to be immediate"
print(hash(long) == hash(long[:9] + long[9:]), hash("ab") == hash(b"ab"), hash("a") != hash("b"))
print(hash(None) == hash(None), hash((int, len, Hashable is None)) == hash((int, len, False)), hash(range(3)) == hash(range(0, 3, 1)))


@dataclass(frozen=True)
class Point:
    x: int
    y: int


class OnlyEqual:
    def __eq__(self, other):
        return True


class Refuses:
    __hash__ = None


class Text(str):
    pass


print(hash(Point(1, 2)), Point(1, 2).__hash__(), hash(Text("a")) == hash("a"), OnlyEqual.__hash__, list.__hash__, [].__hash__)
for value in [], {}, set(), (1, []), OnlyEqual(), Refuses(), slice(1), {}.keys():
    try:
        hash(value)
    except TypeError as error:
        print(error, isinstance(value, Hashable))


class Gives:
    def __init__(self, result):
        self.result = result

    def __hash__(self):
        return self.result


print([hash(Gives(it)) for it in (-1, True, 2**62, 2**63, -2**80)], hash((Gives(1), 2)) == hash((1, 2)))
try:
    {Gives("text")}
except TypeError as error:
    print(error)
