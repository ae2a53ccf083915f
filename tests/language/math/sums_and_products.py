import math


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: math.fsum([0.1] * 10))
attempt(lambda: math.fsum([1e100, 1, -1e100]))
attempt(lambda: math.fsum([]))
attempt(lambda: math.fsum(1 / n for n in range(1, 20)))
attempt(lambda: math.fsum([math.inf, -math.inf]))
attempt(lambda: math.prod([]))
attempt(lambda: math.prod(range(1, 25)))
attempt(lambda: math.prod([2, 0.5], start=3))
