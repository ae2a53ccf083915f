"""With an `int` on the left, the reflected method of a subclass of `float` runs."""


class Euros(float):
    def __rmul__(self, count):
        return Euros(round(float(self) * count, 2))

    def __radd__(self, other):
        return Euros(round(float(self) + other, 2))

    __add__ = __radd__


def main():
    return [3 * Euros(0.1), sum([Euros(0.1), 0.2])]


print(main())
