def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def f(a, b=2, /, c=3, **rest):
    return a, b, c, rest


def g(a, /):
    return a


attempt(lambda: f(1))
attempt(lambda: f(1, 5, c=6))
attempt(lambda: f(1, a=7, b=8))
attempt(lambda: f(a=1))
attempt(lambda: g(a=1))
attempt(lambda: len(obj=[]))
