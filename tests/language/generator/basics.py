def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def count(n):
    print("started")
    for i in range(n):
        yield i
    yield


g = count(2)
print("created", iter(g) is g, type(g).__name__)
print(next(g), g.__next__(), next(g), next(g, "done"), list(g))
attempt(lambda: next(g))
attempt(lambda: len(g))
attempt(lambda: g[0])
attempt(lambda: count())
