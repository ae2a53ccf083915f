def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


items, factor = [1, 2], 2
g = (n * factor for n in items)
items.append(3)
items, factor = [], 10
print(list(g), list(g))
attempt(lambda: (n for n in 5))
attempt(lambda: type(m for n in [1] for m in 5).__name__)
g = (n for n in range(6))
print(2 in g, list(zip(g, "a")), list(g))
print(list((lambda: (yield 1))()))
