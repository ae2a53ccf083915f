def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def selfish():
    attempt(lambda: next(g))
    attempt(lambda: g.send(1))
    attempt(g.close)
    yield "fine"
    yield from g


g = selfish()
attempt(lambda: next(g))
attempt(lambda: next(g))
attempt(lambda: next(g))
