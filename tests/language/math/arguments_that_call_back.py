# The functions of math convert each argument once, in order, by its special methods.
import math


class Real:
    def __init__(self, value):
        self.value = value

    def __float__(self):
        print("float", self.value)
        return self.value


class Whole:
    def __init__(self, value):
        self.value = value

    def __index__(self):
        print("index", self.value)
        return self.value


print(math.fsum([Real(1e100), 1, Real(-1e100), Whole(2)]))
print(math.fsum(0.1 for _ in range(10)), math.fsum([1e16, 1.0, 1e-16]))
print(math.hypot(Real(3.0), Whole(4)), math.dist([Real(1.0), Real(2.0)], (Real(4.0), 6)))
print(math.gcd(Whole(12), 18, Whole(27)), math.lcm(Whole(4), 6), math.comb(Whole(70), Whole(35)))
print(math.floor(Real(-1.5)), math.ceil(Whole(2)), math.log(Real(8.0), Whole(2)))
print(math.prod([Whole(1).value, 2.5], start=2), math.isclose(Real(1.0), b=Real(1.0)))
try:
    math.trunc(Real(1.5))
except TypeError:
    print("TypeError")
