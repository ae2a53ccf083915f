# Slices, ranges, sets and views at their edges.


def attempt(action):
    try:
        print(action())
    except Exception as error:
        print(type(error).__name__)


def check():
    bounds = [None, -9, -2, 0, 1, 4, 10**20]
    for step in [None, 1, 2, -1, -3]:
        results = []
        for start in bounds:
            for stop in bounds:
                cut = slice(start, stop, step)
                deleted, assigned = list(range(5)), list(range(5))
                del deleted[cut]
                assigned[cut] = "abcde"[: len(assigned[cut])] + ("z" if step is None else "")
                results.append((cut.indices(5), range(3, 13, 2)[cut], deleted, assigned))
        print(len(repr(results)), results[::11])
    items = [1, 2, 3]
    items[1:2] = items
    items[::-1] = items
    items *= 2
    items.insert(-99, 0)
    print(items, items.pop(1), items.index(3, -4), [] * 10**18, (1,) * True, -1 * [1])
    attempt(lambda: items.__setitem__(slice(None, None, 2), [1]))
    for bad in [lambda: items[99], lambda: items["a"], lambda: items[10**30], lambda: [].pop()]:
        attempt(bad)
    for bad in [lambda: [1] * 1.0, lambda: [1] + (1,), lambda: [1] * 10**30, lambda: range(1.0)]:
        attempt(bad)
    top = 2**63 - 1
    print(list(range(top - 3, top, 2)), list(reversed(range(top - 3, top, 2))), len(range(top)))
    print(2.0 in range(3), True in range(3), "a" in range(3), range(9, 0, -3).index(3))
    attempt(lambda: len(range(-top, top)))
    entries = {"a": 1, "b": [2], "c": 3}
    keys, pairs = entries.keys(), entries.items()
    print(sorted(keys & "abz"), sorted("az" | keys), sorted(keys - ["a"]), sorted(keys ^ {"a", "z"}))
    print(pairs & {("a", 1)}, pairs == dict(entries).items(), keys == set("abc"), keys > {"a"})
    print(pairs ^ {"a": 1, "b": [2]}.items(), keys.isdisjoint("xy"), ("b", [2]) in pairs, 1 in pairs)
    print(list(reversed(pairs)), list(reversed(entries.values())), entries | {"a": 0})
    entries |= [("d", 4)]
    print(entries.popitem(), entries.setdefault("a"), entries.pop("z", 0), {}.pop([], 1))
    attempt(lambda: [entries.pop(key) for key in entries])
    members = {1, 2, 3}
    attempt(lambda: [members.add(member + 9) for member in members])
    print({1} & {1.0}, {1, 2} & {1.0}, {1} & {1.0, 2}, {1} in {frozenset([1])})
    print(type(frozenset([1]) | {2}).__name__, frozenset([1]).union([2], iter([3])) == {1, 2, 3})
    print({1, 2, 3}.difference([1], iter([2])), {1, 2}.symmetric_difference(iter([2, 2, 1, 5])))
    members ^= members
    members.update(range(40))
    print(sum(members.pop() for _ in range(30)), len(members), members <= members, members < members)
    for bad in [lambda: set().pop(), lambda: {1} | [1], lambda: {[]}, lambda: {1}.remove(2)]:
        attempt(bad)


check()
