def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Done(StopIteration):
    pass


class Once:
    def __iter__(self):
        return self

    def __next__(self):
        raise Done("subclass")


def body_raises():
    for n in range(3):
        raise StopIteration
    return "swallowed"


def delegate():
    yield (yield from Once())


attempt(lambda: body_raises())
attempt(lambda: list(Once()))
attempt(lambda: next(Once()))
attempt(lambda: next(Once(), "default"))
attempt(lambda: list(delegate()))
