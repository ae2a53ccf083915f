def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for a in (7, -7, 0, 6):
    for b in (2, -2, 7):
        print(a, b, a // b, a % b, divmod(a, b), a / b)
attempt(lambda: 1 // 0)
attempt(lambda: 1 % 0)
attempt(lambda: 1 / 0)
attempt(lambda: divmod(0, 0))
