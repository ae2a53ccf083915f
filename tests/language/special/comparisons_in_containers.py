# The program's own comparisons are called as CPython calls them.


def attempt(action):
    try:
        print(action())
    except Exception as error:
        print(type(error).__name__)


class Loud:
    def __init__(self, rank):
        self.rank = rank

    def __repr__(self):
        return f"L{self.rank}"

    def __eq__(self, other):
        print(self, "==", other, end="; ")
        return self.rank == other.rank

    def __lt__(self, other):
        print(self, "<", other, end="; ")
        return self.rank < other.rank


class Quiet:
    def __init__(self, rank, tag):
        self.rank, self.tag = rank, tag

    def __lt__(self, other):
        return self.rank < other.rank


def louds(*ranks):
    return [Loud(rank) for rank in ranks]


def check():
    for ranks in [(), (1,), (2, 1), (5, 4, 3, 3, 9, 1), (1, 2, 2, 0, 7, 3, 8, 4)]:
        print(sorted(louds(*ranks)))
        print(sorted(louds(*ranks), reverse=True))
    items = louds(1, 2, 3)
    print(Loud(2) in items, items.index(Loud(3), 1), items.count(Loud(1)), items[0] in items)
    print(Loud(2) in tuple(items), Loud(2) in iter(items), Loud(1) in {0: items[0]}.values())
    print((0, Loud(1)) in {0: items[0]}.items())
    print(items.remove(Loud(2)), items, min(items), max(items))
    print(items == louds(1, 3), items != louds(1, 4), items < louds(1, 4), [items] >= [items])
    print({1: Loud(1)} == {1: Loud(1)}, {1: Loud(1)} != {1: Loud(2)}, items == louds(1))
    many = [(index * 7919 % 31, index) for index in range(300)]
    print([(it.rank, it.tag) for it in sorted(Quiet(*pair) for pair in many)] == sorted(many))
    print(sorted(many, key=lambda pair: pair[0], reverse=True)[:4], sorted(many)[::100])
    nan = float("nan")
    print(sorted([3, nan, 1, 2.5, nan, 0]), min(nan, 1), max(1, nan), [nan] == [nan], nan in [nan])
    print(sorted([0.0, -0.0, -1.5, 1e300, -0.0]), sorted([1, True, 1.0, 0, 2**70]))
    print(sorted(["b", "a\0", "a", "", "é", "ab"]), sorted(["x" * 20, "x", "w" * 30]))
    attempt(lambda: sorted([1, "a"]))
    attempt(lambda: [1, None] < [1, 2])
    attempt(lambda: [None] <= [None])
    attempt(lambda: [1] < (1,))
    attempt(lambda: {} < {})
    watched = [3, 1, 2]
    watched.sort(key=lambda item: print(watched) or item)
    attempt(lambda: watched.sort(key=lambda item: watched.append(0) or -item))
    print(watched)
    one, other = [], []
    one.append(one)
    other.append(other)
    print(one == one)
    attempt(lambda: one == other)
    attempt(lambda: one < other)
    print(range(0) == range(5, 1), range(1, 2, 3) == range(1, 3, 9), slice(1, 2) < slice(1, 3))
    print(one.append == one.append, one.append == other.append, [1, 2.0] == [True, 2])


check()
