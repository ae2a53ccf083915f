def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


x = 1


def shadowed():
    y = x
    x = 2


def deleted(a):
    del a
    return a


def free():
    read = lambda: z
    read()
    z = 1


def maybe(flag):
    for v in range(flag):
        pass
    return v


attempt(lambda: shadowed())
attempt(lambda: deleted(1))
attempt(lambda: free())
attempt(lambda: maybe(1))
attempt(lambda: maybe(0))
attempt(lambda: never_defined)
