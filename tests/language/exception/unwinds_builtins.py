def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def fail(*args):
    raise KeyError("from the callback")


def failing():
    yield 1
    fail()


attempt(lambda: sorted([1], key=fail))
attempt(lambda: max([1], key=fail))
attempt(lambda: list(map(fail, [1])))
attempt(lambda: list(filter(fail, [1])))
attempt(lambda: sum(failing()))
attempt(lambda: dict.fromkeys(failing()))
attempt(lambda: set(failing()))
attempt(lambda: bytes(failing()))
attempt(lambda: print(*failing()))
attempt(lambda: list(zip(failing(), "abc")))
items = []
attempt(lambda: items.extend(failing()))
attempt(lambda: items)
