def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class N:
    def __neg__(self):
        return "neg"

    def __pos__(self):
        return "pos"

    def __invert__(self):
        return "invert"

    def __abs__(self):
        return "abs"

    def __int__(self):
        return 7

    def __float__(self):
        return 2.5

    def __round__(self, digits="none"):
        return digits


class Wrong:
    def __int__(self):
        return "7"

    def __float__(self):
        return 1


n = N()
print(-n, +n, ~n, abs(n), int(n), float(n), round(n), round(n, 2), "%d %.1f" % (n, n))
attempt(lambda: int(Wrong()))
attempt(lambda: float(Wrong()))
attempt(lambda: [1][n])
