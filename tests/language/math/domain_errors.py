import math


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: math.sqrt(-1))
attempt(lambda: math.sqrt(-0.0))
attempt(lambda: math.log(0))
attempt(lambda: math.log(-1))
attempt(lambda: math.log(2, 1))
attempt(lambda: math.exp(1000))
attempt(lambda: math.exp(-1000))
attempt(lambda: math.pow(0, -1))
attempt(lambda: math.pow(-1, 0.5))
attempt(lambda: math.pow(10, 400))
attempt(lambda: math.acos(2))
attempt(lambda: math.sin(math.inf))
attempt(lambda: math.atanh(1))
attempt(lambda: math.fmod(1, 0))
attempt(lambda: math.sqrt("4"))
attempt(lambda: math.sqrt(10**400))
attempt(lambda: math.sqrt(math.nan))
attempt(lambda: math.cosh(1000))
