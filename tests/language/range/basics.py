def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for r in (range(0), range(4), range(2, -3), range(5, -5, -3), range(1, 10, 4)):
    print(r, list(r), len(r), bool(r), list(reversed(r)), r.start, r.stop, r.step)
attempt(lambda: range(1, 2, 0))
attempt(lambda: range(1.0))
attempt(lambda: range())
attempt(lambda: range(3) + range(3))
attempt(lambda: range(3) < range(4))
