# Builtins take one item at a time, and an iterator can watch them do it.


def attempt(action):
    try:
        print(action())
    except Exception as error:
        print(type(error).__name__)


def noisy(*items):
    for item in items:
        print("give", item)
        yield item


class Count:
    def __init__(self, stop):
        self.at, self.stop = 0, stop

    def __iter__(self):
        print("iter")
        return self

    def __next__(self):
        if self.at == self.stop:
            raise StopIteration("done")
        self.at += 1
        return self.at


class Squares:
    def __len__(self):
        return 3

    def __getitem__(self, index):
        if index >= 3:
            raise IndexError
        return index * index


class Truth:
    def __init__(self, truth):
        self.truth = truth

    def __bool__(self):
        print("bool", self.truth)
        return self.truth

    def __radd__(self, other):
        return other + 100


def check():
    print(any(noisy(0, 1, 2)), all(noisy(1, 0, 2)), 1 in noisy(0, 1, 2))
    print(any([0, Truth(False), Truth(True), Truth(False)]), all([1, Truth(True), 0, Truth(True)]))
    print(sum([1, 2.5, Truth(True), 3]), sum(iter([2**63 - 1, 1, True])), sum([[1], [2]], []))
    items = [1]
    items.extend(len(items) for _ in range(3))
    items += (len(items) for _ in range(2))
    print(items)
    members = set()
    members.update(len(members) for _ in range(3))
    entries = {}
    entries.update(((len(entries), 0) for _ in range(3)), last=1)
    print(sorted(members), entries)
    attempt(lambda: items.extend(zip([1, 2], [3], strict=True)))
    print(items[-1])
    print({1}.isdisjoint(noisy(0, 1, 2)), {1}.issuperset(noisy(1, 0, 2)))
    print({1}.intersection(noisy(0, 1, 2)))
    print(list(enumerate(Count(2), 2**63 - 1)), list(zip(Count(2), "abc", Count(3))))
    print(list(map(lambda a, b: a * b, Count(3), noisy(4, 5))), list(filter(None, Count(2))))
    print(list(Squares()), list(reversed(Squares())), 4 in Squares(), max(Squares()))
    try:
        next(Count(0))
    except StopIteration as stop:
        print(stop.value, next(Count(0), "default"), next(noisy(), None))
    print(list(iter(Count(9).__next__, 3)), list(iter(Count(2).__next__, 3)))
    print(list(map(next, [iter([1]), iter([]), iter([2])])))
    for left, right in [("ab", "a"), ("a", "ab"), ("a", "b")]:
        attempt(lambda: list(zip(left, right, strict=True)))
        attempt(lambda: list(zip(left, map(str, right), strict=True)))
    nested = iter("xy")
    for _ in range(6):
        nested = enumerate(zip(nested))
    print(list(nested))
    ended = iter(items)
    print(len(list(ended)), items.append(0), list(ended))
    print(list(reversed("añ€😀")), list("añ€😀"), list(reversed(b"ab")), list(reversed((1, 2))))
    print(dict(["ab", (1, 2), [3, 4]], c=1), dict(zip("ab", noisy(1, 2))), dict.fromkeys(noisy(1)))
    print(min(noisy(), default=7), max([], default=None), min(3, 1, key=lambda x: -x), max("abc"))
    for bad in [lambda: min([]), lambda: max(noisy()), lambda: min(1), lambda: max(1, "a")]:
        attempt(bad)
    for bad in [lambda: iter(1), lambda: next([]), lambda: iter(1, 2), lambda: reversed({1})]:
        attempt(bad)
    for bad in [lambda: dict([1]), lambda: dict(["abc"]), lambda: sum(["a"], ""), lambda: map(len)]:
        attempt(bad)


check()
