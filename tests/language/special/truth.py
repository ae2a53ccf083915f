def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Sized:
    def __init__(self, n):
        self.n = n

    def __len__(self):
        return self.n


class Flag(Sized):
    def __bool__(self):
        return self.n


attempt(lambda: bool(Sized(0)))
attempt(lambda: not Sized(2))
attempt(lambda: len(Sized(-1)))
attempt(lambda: len(Sized("a")))
attempt(lambda: bool(Sized(-1)))
attempt(lambda: bool(Flag(True)))
attempt(lambda: bool(Flag(1)))
attempt(lambda: any([Flag(False), Sized(1)]))
attempt(lambda: all([Flag(True), Sized(0)]))
attempt(lambda: len(list(filter(None, [Sized(0), Sized(1)]))))
attempt(lambda: Flag(False) or "other")
attempt(lambda: [n for n in range(3) if Sized(n)])
