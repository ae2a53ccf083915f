def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


items = [3, 1, 2]


def key(n):
    print("key", n)
    return -n


items.sort(key=key)
print(items)
attempt(lambda: items.sort(key=lambda n: 1 // (n - 2)))
attempt(lambda: items)
attempt(lambda: items.sort(key=lambda n: items.append(0) or n))
attempt(lambda: items)
