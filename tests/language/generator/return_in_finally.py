def stubborn():
    try:
        yield 1
    finally:
        return "swallowed"


def outer():
    yield (yield from stubborn())


g = outer()
print(next(g), g.throw(KeyError), list(g))
g = outer()
print(next(g), g.close(), list(g))
