def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def f(a, b=2, *, c, d=4):
    return a, b, c, d


attempt(lambda: f(1, c=3))
attempt(lambda: f(c=3, b=0, a=1))
attempt(lambda: f(1))
attempt(lambda: f(c=3))
attempt(lambda: f(1, 2, 3, c=3))
attempt(lambda: f(1, a=1, c=3))
attempt(lambda: f(1, c=3, e=5))
attempt(lambda: (lambda: 0)(1))
attempt(lambda: (5)())
attempt(lambda: None())
