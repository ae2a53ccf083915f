def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def guarded():
    try:
        print("never runs")
        yield 1
    except ValueError:
        yield 2


g = guarded()
attempt(lambda: g.throw(ValueError()))
attempt(lambda: next(g))
g = guarded()
attempt(lambda: g.close())
attempt(lambda: next(g))
attempt(lambda: g.close())
