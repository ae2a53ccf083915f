def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for n in (5, 15, 25, -15, -25, 149, 150, 250):
    print(round(n), round(n, 1), round(n, -1), round(n, -2), round(n, -5))
print(round(10**25 + 5 * 10**9, -10), round(True), round(7, None))
attempt(lambda: round(1, 1.0))
attempt(lambda: round("1"))
