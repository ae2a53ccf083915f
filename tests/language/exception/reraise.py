def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def again():
    raise


def run():
    try:
        raise KeyError("outer")
    except KeyError:
        try:
            raise IndexError("inner")
        except IndexError:
            pass
        again()


def in_finally():
    try:
        raise ValueError
    finally:
        raise


attempt(lambda: run())
attempt(lambda: again())
attempt(lambda: in_finally())
