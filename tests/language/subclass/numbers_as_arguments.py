"""Which methods of a numeric subclass the built-in functions and `timedelta` call."""

import cmath
import math
from datetime import timedelta


class Cents(int):
    def __float__(self):
        return int(self) / 100


class Net(float):
    def __float__(self):
        return 2.5


for number in Cents(150), Net(1.5):
    print([format(number, spec) for spec in ("f", ".1e", "E", "F", "g", "G", "%", "8", "n", "")])
    print(f"{number:,.2f}", "{0:.1f} {0:.1f}".format(number), "%.1f" % number, number.__format__(".1f"))
    print(complex(number), complex(1, number), complex(number, number), math.sqrt(number), cmath.sqrt(number))


def noting(name):
    def method(self, other):
        print(name, end=" ")
        return getattr(int, name)(self, other)
    return method


NAMES = "add sub mul floordiv truediv mod divmod".split()
Noisy = type("Noisy", (int,), {name: noting(name) for it in NAMES for name in (f"__{it}__", f"__r{it}__")})
span, three = timedelta(1, 2, 4), Noisy(3)
print(span * three)
print(three * span)
print(span // three)
print(span / three)
print(timedelta(hours=three, microseconds=three))


class Doubled(int):
    def __mul__(self, other):
        return 2 * int(self) * other

    def __rmul__(self, other):
        return 0


print(span * Doubled(3), timedelta(days=Doubled(3)), span * True, span * -2, span / -3, span * 0)
for factor in 10**9, 10**30:
    try:
        span * factor
    except OverflowError:
        print("too long")
