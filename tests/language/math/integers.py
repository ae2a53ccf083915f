import math


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: math.gcd())
attempt(lambda: math.gcd(-12, 18, 27))
attempt(lambda: math.gcd(2**80, 6**40))
attempt(lambda: math.lcm(4, 6, 10))
attempt(lambda: math.lcm(0, 3))
attempt(lambda: math.factorial(0))
attempt(lambda: math.factorial(25))
attempt(lambda: math.factorial(-1))
attempt(lambda: math.isqrt(10**40 - 1))
attempt(lambda: math.isqrt(-1))
attempt(lambda: math.comb(70, 35))
attempt(lambda: math.comb(2, 5))
attempt(lambda: math.perm(5, 2))
attempt(lambda: math.perm(4))
attempt(lambda: math.comb(-1, 1))
attempt(lambda: math.gcd(1.0, 2))
