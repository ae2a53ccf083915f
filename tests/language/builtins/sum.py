def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: sum([]))
attempt(lambda: sum([0.1] * 10))
attempt(lambda: sum([1, 2.5], 10))
attempt(lambda: sum([[1], [2]], []))
attempt(lambda: sum([(1,)], start=()))
attempt(lambda: sum(["a"], ""))
attempt(lambda: sum([b"a"], b""))
attempt(lambda: sum([None]))
attempt(lambda: sum([2**62] * 4))
attempt(lambda: sum([1e100, 1.0, -1e100]))
start = [0]
print(sum([[1]], start), start)
