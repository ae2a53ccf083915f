def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def run():
    x = 1

    def drop():
        nonlocal x
        del x

    def put():
        nonlocal x
        x = 2

    drop()
    attempt(lambda: x)
    attempt(drop)
    put()
    return x


attempt(run)
