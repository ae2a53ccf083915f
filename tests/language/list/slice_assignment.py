def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def assign(start, stop, step, value):
    items = [0, 1, 2, 3, 4]
    items[start:stop:step] = value
    return items


attempt(lambda: assign(1, 3, None, []))
attempt(lambda: assign(1, 2, 1, "abc"))
attempt(lambda: assign(4, 1, None, [9]))
attempt(lambda: assign(9, 9, None, (n for n in (7, 8))))
attempt(lambda: assign(None, None, -2, "xyz"))
attempt(lambda: assign(None, None, 2, [1]))
attempt(lambda: assign(0, 1, None, 5))
items = [1, 2, 3]
items[1:2] = items
items[::-1] = items
print(items)
