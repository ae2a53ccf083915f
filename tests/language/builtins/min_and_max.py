def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: min(3, 1, 2))
attempt(lambda: max("abc"))
attempt(lambda: max([], default="none"))
attempt(lambda: min([]))
attempt(lambda: max(1))
attempt(lambda: max())
attempt(lambda: max(1, 2, default=0))
attempt(lambda: max("a", 1))
attempt(lambda: max(["aa", "bb", "c"], key=len))
attempt(lambda: min(["aa", "b", "c"], key=len))
attempt(lambda: min(1, 1.0))
attempt(lambda: max([1], key=None))
attempt(lambda: min([], key=len, default=None))
attempt(lambda: max({1: 9, 2: 0}))
