def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


f = frozenset([1, 2])
print(sorted(f | {3}), type(f | {3}).__name__, type({3} | f).__name__)
print(f == {1, 2}, {f: "x"}[frozenset([2, 1])], frozenset(), frozenset([1]))
print({1, 2} in {f}, f < {1, 2, 3})
attempt(lambda: f.add(3))
