def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


pairs = [(2, "a"), (1, "b"), (2, "c"), (1, "d")]
print(sorted(pairs, key=lambda p: p[0]))
print(sorted(pairs, key=lambda p: p[0], reverse=True))
print(pairs.sort(reverse=True, key=None), pairs)
print(sorted([1.0, True, 1, 0, -2.5, 2**70]))
print(sorted((n * 37) % 101 for n in range(90)))
attempt(lambda: sorted([1, "a"]))
attempt(lambda: sorted([None]))
attempt(lambda: sorted([None, None]))
attempt(lambda: pairs.sort(len))
attempt(lambda: sorted([1], key=5))
