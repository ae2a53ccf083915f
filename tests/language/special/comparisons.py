def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Less:
    def __lt__(self, other):
        return "lt"

    def __le__(self, other):
        return []


class Plain:
    pass


a, p = Less(), Plain()
attempt(lambda: a < 1)
attempt(lambda: 1 > a)
attempt(lambda: 1 >= a)
attempt(lambda: a > a)
attempt(lambda: a > 1)
attempt(lambda: a <= 1 < 2)
attempt(lambda: a < 1 < 2)
attempt(lambda: p < p)
attempt(lambda: p == p)
attempt(lambda: p == Plain())
attempt(lambda: p != Plain())
