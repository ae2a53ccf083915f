def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Plain:
    pass


class Needy(Exception):
    def __init__(self, argument):
        pass


def throw(value):
    raise value


def catch(kind):
    try:
        raise ValueError
    except kind:
        return "caught"


attempt(lambda: throw(1))
attempt(lambda: throw(Plain))
attempt(lambda: throw(Plain()))
attempt(lambda: throw(None))
attempt(lambda: throw(Needy))
attempt(lambda: catch(1))
attempt(lambda: catch(Plain))
attempt(lambda: catch(()))
attempt(lambda: catch((ValueError, 1)))
attempt(lambda: catch((KeyError, Exception)))
