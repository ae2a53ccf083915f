def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


items = list(range(5))
bounds = (None, -9, -2, 0, 3, 9)
for step in (None, 2, -1, -3):
    for start in bounds:
        print(step, start, [items[start:stop:step] for stop in bounds])
attempt(lambda: items[::0])
attempt(lambda: items["a":])
attempt(lambda: items[1.0:])
attempt(lambda: items[1, 2])
