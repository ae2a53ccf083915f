def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def kind(name, value):
    print("evaluate", name)
    return value


def run():
    try:
        pass
    except kind("unused", ValueError):
        print("no")
    else:
        raise ValueError
    finally:
        print("finally")


attempt(run)
try:
    raise KeyError
except kind("first", ValueError):
    pass
except kind("second", KeyError):
    print("matched")
except kind("third", KeyError):
    pass
