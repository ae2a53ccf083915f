def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: 2.0**0.5)
attempt(lambda: (-8.0) ** 3)
attempt(lambda: 4**-0.5)
attempt(lambda: 0.0**0)
attempt(lambda: 0.0**-1)
attempt(lambda: 10.0**400)
attempt(lambda: 10.0**-400)
attempt(lambda: float("nan") ** 0)
attempt(lambda: 1 ** float("nan"))
attempt(lambda: float("-inf") ** 3)
attempt(lambda: (-0.0) ** 3)
attempt(lambda: 0.5 ** float("inf"))
