def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Guard:
    def __enter__(self):
        print("enter")

    def __exit__(self, kind, error, trace):
        print("exit", kind and kind.__name__)


def g():
    with Guard():
        yield 1


print(list(g()))
run = g()
next(run)
run.close()
run = g()
next(run)
attempt(lambda: run.throw(KeyError))
