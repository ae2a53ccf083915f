def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def average():
    total = count = 0
    while (value := (yield total / count if count else None)) is not None:
        total += value
        count += 1
    return count


g = average()
attempt(lambda: g.send(1))
attempt(lambda: g.send(None))
attempt(lambda: g.send(4))
attempt(lambda: g.send(5))
attempt(lambda: next(g))
attempt(lambda: g.send(1))
