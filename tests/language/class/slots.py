def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Pair:
    __slots__ = ("a", "b")

    def __init__(self):
        self.a = 1


class Open(Pair):
    pass


p = Pair()
attempt(lambda: p.a)
attempt(lambda: p.b)
attempt(lambda: setattr(p, "b", 2))
attempt(lambda: p.b)
attempt(lambda: setattr(p, "c", 3))
attempt(lambda: setattr(Open(), "c", 3))
