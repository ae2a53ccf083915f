def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Source:
    def __iter__(self):
        return self

    def __next__(self):
        return "next"

    def send(self, value):
        return f"sent {value}"

    def throw(self, *details):
        raise StopIteration("result")

    def close(self):
        print("closed")


def delegate(source):
    yield (yield from source)


g = delegate(Source())
print(next(g), g.send(1), g.send(None), g.throw(ValueError()), list(g))
g = delegate(Source())
next(g)
g.close()
g = delegate([1, 2])
attempt(lambda: next(g))
attempt(lambda: g.send(1))
