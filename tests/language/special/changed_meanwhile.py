def outcome(action):
    try:
        return action()
    except Exception as error:
        return type(error).__name__


class Vanishing:
    def __len__(self):
        del Vanishing.__len__
        return 3


class Hidden:
    @property
    def __eq__(self):
        raise AttributeError


class Number(int):
    __add__ = str.__add__


class Forgetful:
    def method(self):
        del self
        return super()


class NoException(Exception):
    def __new__(cls):
        return cls


class Measured:
    def __iter__(self):
        return self

    def __next__(self):
        raise StopIteration

    def __length_hint__(self):
        print("measured")
        return 0


def catcher():
    try:
        yield
    except TypeError:
        yield "caught inside"


started = catcher()
next(started)
print(len(Vanishing()), Hidden() == Hidden(), started.throw(NoException))
print(outcome(lambda: Number(1) + 1), outcome(lambda: int.__add__("a", "b")), outcome(Forgetful().method))
items = [1]
items[:] = Measured()
[*rest] = Measured()
print(repr("".join(Measured())), bytes(Measured()), items, rest)
