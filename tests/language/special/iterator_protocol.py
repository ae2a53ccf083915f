def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Countdown:
    def __init__(self, n):
        self.n = n

    def __iter__(self):
        return self

    def __next__(self):
        if not self.n:
            raise StopIteration
        self.n -= 1
        return self.n


class Broken:
    def __iter__(self):
        return [1]


C = Countdown
print([*C(3)], tuple(C(2)), sorted(C(3)), min(C(3)), 1 in C(3), bytes(C(2)), next(C(0), "end"))
print(dict(zip(C(2), C(5))), list(enumerate(C(2))), dict([C(2)]), max(*C(3)), sorted(set(C(2))))
attempt(lambda: list(Broken()))
attempt(lambda: iter(1))
attempt(lambda: next([1]))
