def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for x in (0.5, 1.5, 2.5, -0.5, -2.5, 2.675, 0.125, 1234.5678, 1e20, -0.04):
    print(round(x), round(x, 0), round(x, 1), round(x, 2), round(x, -2), int(x))
attempt(lambda: round(float("inf")))
attempt(lambda: round(float("nan")))
attempt(lambda: round(float("inf"), 2))
attempt(lambda: round(1.5, 400))
attempt(lambda: round(1.5, -400))
attempt(lambda: int(float("nan")))
attempt(lambda: int(float("-inf")))
