import json as codec, math
from math import floor as down, sqrt


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def local():
    import math as inner
    from collections import deque

    return inner is math, deque([1])


print(codec.dumps([down(sqrt(17))]), local(), math.__name__)
attempt(lambda: math.missing)
attempt(lambda: inner)
