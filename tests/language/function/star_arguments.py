def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def f(first, *args, key=None, **kwargs):
    return first, args, key, kwargs


attempt(lambda: f(*"ab", 1, *[2], z=1, **{"key": 2, "a b": 3}, y=4))
attempt(lambda: f(key=1, *(n for n in range(2))))
attempt(lambda: f(**{"first": 0, "args": 1}))
attempt(lambda: f(1, **{"a": 1}, **{"a": 2}))
attempt(lambda: f(1, a=1, **{"a": 2}))
attempt(lambda: f(1, **{1: 2}))
attempt(lambda: f(*1))
attempt(lambda: f(1, **[]))
given = {"a": 1}
f(0, **given)[3]["b"] = 2
print(given)
