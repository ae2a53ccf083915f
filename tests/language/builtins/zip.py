def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: list(zip()))
attempt(lambda: list(zip("ab")))
attempt(lambda: list(zip("abc", range(2), [True] * 5)))
attempt(lambda: list(zip(*[(1, 2), (3, 4)])))
attempt(lambda: list(zip(*[iter(range(7))] * 3)))
attempt(lambda: list(zip("ab", "c", strict=True)))
attempt(lambda: list(zip("a", "cd", strict=True)))
attempt(lambda: list(zip("a", "c", strict=True)))
attempt(lambda: zip(1))
left = iter("abc")
print(list(zip(left, [1])), list(left))
