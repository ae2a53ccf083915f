def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


items = [5, 0, 3, 2]
popper = iter(items.pop, 0)
print(list(popper), list(popper), items)


def stop():
    raise StopIteration


attempt(lambda: list(iter(stop, 1)))
attempt(lambda: iter(1, 2))
attempt(lambda: next(iter(""), None))
attempt(lambda: next(iter({"k": 1}.items())))
attempt(lambda: iter(popper) is popper)
