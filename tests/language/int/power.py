def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: 0**0)
attempt(lambda: 2**-2)
attempt(lambda: (-2) ** 63)
attempt(lambda: -(2**2))
attempt(lambda: 2**3**2)
attempt(lambda: 0**-1)
attempt(lambda: (-1) ** (10**20 + 1))
attempt(lambda: pow(3, 200, 1000))
attempt(lambda: pow(-3, 3, 7))
attempt(lambda: pow(3, 3, -7))
attempt(lambda: pow(3, -1, 7))
attempt(lambda: pow(2, -1, 4))
attempt(lambda: pow(2, 2, 0))
attempt(lambda: pow(2.0, 2, 3))
attempt(lambda: pow(5, 0, 1))
