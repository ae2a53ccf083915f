def inner():
    yield from range(4)
    return "result"


def outer(source):
    yield ("got", (yield from source))


source = inner()
a, b = outer(source), outer(source)
print(next(a), next(source), next(b), next(a), next(b), next(a))
