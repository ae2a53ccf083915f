def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def closing(how):
    try:
        yield 1
    except GeneratorExit:
        print("closing", how)
        if how == "yield":
            yield 2
        if how == "error":
            raise KeyError("k")
        if how == "reraise":
            raise
        return 5


for how in ("return", "yield", "error", "reraise"):
    g = closing(how)
    next(g)
    attempt(lambda: g.close())
    attempt(lambda: list(g))
print(issubclass(GeneratorExit, Exception))
