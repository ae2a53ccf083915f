def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def leaky():
    yield 1
    next(iter([]))


try:
    list(leaky())
except RuntimeError as error:
    print(type(error.__cause__).__name__)
attempt(lambda: list(next(iter([])) for _ in "a"))
attempt(lambda: [next(iter([])) for _ in "a"])
attempt(lambda: list(map(lambda it: next(it), [iter("a"), iter(""), iter("b")])))
