def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


inf = float("inf")
for a in (5.5, -5.5, 0.0, -0.0, 6.0):
    for b in (2, -2.0, 0.1, inf):
        print(a // b, a % b, divmod(a, b))
attempt(lambda: 1.0 % 0)
attempt(lambda: 1.0 // 0.0)
attempt(lambda: 1 / -0.0)
attempt(lambda: inf % 2)
