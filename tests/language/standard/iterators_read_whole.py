from itertools import chain, compress, count, cycle, filterfalse, groupby, islice, repeat
from itertools import starmap, takewhile, tee
from operator import itemgetter, methodcaller, mul


class Loud:
    def __init__(self):
        self.left = [5, 4, 0, 3, 2, 0, 1]

    def __iter__(self):
        print("iter", end=" ")
        return self

    def __next__(self):
        if not self.left:
            raise StopIteration
        return self.left.pop()


def stop_at_three(number):
    return next(iter([number])) if number != 3 else next(iter(()))


for make in Loud, lambda: iter(Loud().left[::-1]), lambda: (n for n in Loud()):
    for wrap in (
        lambda it: islice(it, 3),
        lambda it: islice(it, 1, 2),
        lambda it: islice(it, 1, None, 2),
        lambda it: islice(cycle(it), 9),
        lambda it: takewhile(bool, it),
        lambda it: filterfalse(stop_at_three, it),
        lambda it: starmap(divmod, zip(repeat(9, 5), it)),
        lambda it: compress([1, 2, 3, 4, 5], it),
        lambda it: map(mul, it, it),
        lambda it: zip(count(), islice(it, 2)),
    ):
        outer = wrap(source := make())
        try:
            print(list(outer), end=" ")
        except ZeroDivisionError:
            print("failed", end=" ")
        print(next(outer, "ended"), next(source, "ended"))

rows = [("a", 1), ("a", 2), ("b", 3), ("a", 4)]
print([(key, list(group), list(group)) for key, group in groupby(rows, itemgetter(0))])
print(list(chain.from_iterable([[1], (), [2, 3]])), list(chain([1, 2], "ab", (3, 4))))
print(list(zip(*tee([1, 2]))), list(map(methodcaller("get", "q", 0), [{"q": 1}, {}])))
