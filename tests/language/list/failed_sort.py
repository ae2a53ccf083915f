def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for original in [3, 1, 2, "a", 0], [5, 4, 9, 1, None, 0], [1, "a"], [(2, 1), (1, 1), (3, 1), (1, "a")]:
    for options in {}, {"reverse": True}, {"key": lambda item: item}, {"key": lambda item: -item}:
        items = original.copy()
        attempt(lambda: items.sort(**options))
        print(items)
