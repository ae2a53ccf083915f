def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def handling():
    try:
        raise KeyError("inside")
    except KeyError:
        yield 1
        raise


g = handling()
next(g)
try:
    raise ValueError("outside")
except ValueError as error:
    print(error.__context__)
    try:
        next(g)
    except KeyError as inner:
        print(repr(inner), inner.__context__)


def bare():
    yield
    raise


g = bare()
next(g)
try:
    raise IndexError("caller's")
except IndexError:
    attempt(lambda: next(g))
