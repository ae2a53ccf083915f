def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def two(value):
    a, b = value
    return a, b


def at_least_two(value):
    a, *rest, b = value
    return a, rest, b


for value in ([], "a", b"ab", (1, 2, 3), 5, None):
    attempt(lambda: two(value))
    attempt(lambda: at_least_two(value))
