def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def plain():
    yield 1


def delegating():
    try:
        yield from [1, 2]
    except KeyError:
        yield "caught at the delegation"


g = plain()
next(g)
attempt(lambda: g.throw(StopIteration))
attempt(lambda: g.throw(StopIteration))
g = delegating()
print(next(g), g.throw(KeyError), list(g))
