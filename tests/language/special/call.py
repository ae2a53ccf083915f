def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Adder:
    def __init__(self, n):
        self.n = n

    def __call__(self, x, *, times=1):
        return x + self.n * times


class Holder:
    add = Adder(5)


class Forward:
    __call__ = Adder(100)


print(Adder(1)(2), Adder(1)(x=2, times=3), list(map(Adder(2), [1])), max([1, 2], key=Adder(0)))
print(Holder().add(1), Forward()(1), callable(Adder(1)), callable(Holder()), callable(Holder))
attempt(lambda: Holder()())
