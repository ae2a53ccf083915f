def inner():
    try:
        yield 1
    except ValueError:
        yield "inner caught"
    try:
        yield 2
    except KeyError:
        return "inner returned"


def outer():
    try:
        yield (yield from inner())
    except IndexError:
        yield "outer caught"


g = outer()
print(next(g), g.throw(ValueError), next(g), g.throw(KeyError), list(g))
g = outer()
print(next(g), g.throw(IndexError), list(g))
