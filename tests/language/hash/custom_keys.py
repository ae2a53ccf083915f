import copy
import functools
from collections import Counter, OrderedDict, defaultdict
from dataclasses import dataclass, field


class Key:
    def __init__(self, n):
        self.n = n

    def __hash__(self):
        return self.n % 5

    def __eq__(self, other):
        return isinstance(other, Key) and self.n == other.n

    def __repr__(self):
        return f"K{self.n}"


for size in 3, 12:
    table = {Key(n): n for n in range(size)}
    table[Key(1)] = "again"
    del table[Key(0)]
    print(table, table[Key(2)], Key(0) in table, table.get(Key(99)), table.pop(Key(2)), table.pop(Key(2), None))
    print(table.setdefault(Key(1), 0), table.setdefault(Key(50), 0), Key(50) in table.keys(), (Key(50), 0) in table.items())
    print(table == dict(reversed(table.items())), table == {**table, Key(1): 0}, table.popitem(), len(table | {Key(1): 1, 3: 3}))
    table.update([(1, 1), (Key(7), 7), (2, 2)], more=3)
    print(table, copy.deepcopy(table) == table, 4 in table, table.keys() & {Key(7)})

print({Key(1): 1, 2: 2, Key(1): 3}, dict.fromkeys(iter([0, Key(1), Key(1), 2])), dict(zip([Key(1), Key(1)], "ab")))
print(Counter([1, Key(1), Key(2), Key(1)]), {(1, Key(2)): "nested"}[1, Key(2)], {frozenset([Key(1)]): 1}[frozenset([Key(1)])])
groups, ordered = defaultdict(list), OrderedDict.fromkeys(map(Key, range(3)))
groups[Key(1)].append(1)
groups[Key(1)].append(2)
ordered.move_to_end(Key(0))
ordered.move_to_end(Key(2), last=False)
print(dict(groups), list(ordered))


def show(members):
    return type(members).__name__, sorted(map(repr, members))


for kind in set, frozenset:
    left, right = kind(iter([0, Key(1), Key(6), Key(2)])), {Key(6), Key(3), 0}
    print(show(left | right), show(left & right), show(left - right), show(left ^ right))
    print(show(left.union([Key(9)], right)), show(left.intersection([Key(1)])), show(left.difference(iter(right))))
    print(left == kind(left), left >= {Key(1)}, left < right, left.isdisjoint(right), left.issubset([*left, 1]), left.issuperset({Key(2)}))
members = {Key(1), Key(2), Key(3)}
members.add(Key(1))
members.discard(Key(2))
members |= {Key(4)}
members ^= {Key(4), Key(5)}
members &= {Key(1), Key(5), Key(8)}
members.symmetric_difference_update([Key(7)])
members.remove(Key(7))
print(show(members), members in {frozenset([Key(5), Key(1)])})
members -= members
print(members)


@dataclass(frozen=True)
class Holder:
    key: Key


@dataclass(frozen=True)
class Partly:
    name: int
    note: int = field(hash=False)


@dataclass
class Own:
    n: int

    def __hash__(self):
        return 1


class Inherits(Key):
    def __eq__(self, other):
        return True

    __hash__ = Key.__hash__


print(Holder(Key(1)) in {Holder(Key(1))}, hash(Partly(1, 2)), len({Partly(1, 2), Partly(1, 3), Partly(1, 2)}))
print(len({Own(1), Own(2), Own(1)}), len({Inherits(1), Inherits(6), Inherits(2)}))


def cached():
    @functools.cache
    def square(key):
        print("computing", key)
        return key.n**2

    return square(Key(3)), square(Key(3))


print(cached())
