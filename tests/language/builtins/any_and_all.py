def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def loud(values):
    for value in values:
        print("test", value)
        yield value


print(any(loud([0, 2, 3])), all(loud([1, "", 3])))
print(any([]), all([]), any([[]]), all([[0]]))
attempt(lambda: any(1))
attempt(lambda: all())
