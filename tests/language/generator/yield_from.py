def inner(name):
    got = yield name
    return name + str(got)


def outer():
    first = yield from inner("a")
    second = yield from [1, 2]
    yield from ()
    yield first, second, (yield from inner("b"))


g = outer()
print(next(g), g.send(7), next(g), next(g), g.send(8), list(g))
