import itertools as it


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for size in range(4):
    pool = "abcd"[:size]
    print(list(it.product(pool, repeat=2)), list(it.permutations(pool)))
    for r in range(4):
        for choose in it.permutations, it.combinations, it.combinations_with_replacement:
            print(["".join(each) for each in choose(pool, r)])
for bounds in (3,), (None,), (2, 9, 3), (5, 2), (1, None, 4), (0, 0):
    source = iter(range(12))
    print(list(it.islice(source, *bounds)), list(source))
print(list(it.chain("ab", [], [1])), list(it.chain.from_iterable(["ab", "c"])), it.count(2, 0.5), it.repeat(1, 2))
print(list(zip(it.count(1), it.cycle("ab"), it.repeat(0, 5))), list(it.cycle([])))
print(list(it.accumulate([1, 2, 3])), list(it.accumulate([1, 2], max, initial=0)), list(it.pairwise("abc")))
print([(key, list(group)) for key, group in it.groupby("aAbBBa", str.lower)])
print([list(group) for _, group in list(it.groupby("aabb"))])
print(list(it.takewhile(bool, [1, 0, 2])), list(it.dropwhile(bool, [1, 0, 2])), list(it.filterfalse(None, [1, 0])))
print(list(it.zip_longest("abc", "x", fillvalue=0)), list(it.zip_longest()), list(it.compress("abc", [1, 0, 1])))
print(list(it.starmap(pow, [(2, 3)])), [list(each) for each in it.tee(iter("ab"), 3)], list(it.product()))
attempt(lambda: it.islice("a", -1))
attempt(lambda: it.combinations("a", -1))
attempt(lambda: list(it.chain("a", 1)))
