def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def walk(change):
    d = {1: 1, 2: 2}
    for key, value in d.items():
        change(d, key)
    return d


attempt(lambda: walk(lambda d, k: d.update({k: 0})))
attempt(lambda: walk(lambda d, k: d.update({k + 10: 0})))
attempt(lambda: walk(lambda d, k: d.pop(k)))
attempt(lambda: walk(lambda d, k: d.clear()))
