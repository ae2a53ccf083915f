def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Single:
    only = None

    def __new__(cls, n):
        if cls.only is None:
            cls.only = super().__new__(cls)
        return cls.only

    def __init__(self, n):
        self.n = n


class Other:
    def __new__(cls):
        return 42

    def __init__(self):
        print("not called")


class Returning:
    def __init__(self):
        return 1


print(Single(1) is Single(2), Single.only.n, Other(), hasattr(object.__new__(Single), "n"))
attempt(lambda: Returning())
