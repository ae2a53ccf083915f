def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


n = 2**53
print(n + 1 == float(n), n + 1 > float(n), n == float(n), float(n + 1), float(n + 3))
print(10**400 > 1e308, 10**400 < float("inf"), 10**400 == float("nan"))
print(int(1e22), int(-1e23), 2**63 == 2.0**63, 2**63 - 1 < 2.0**63)
print({2**70: "x"}[2.0**70], (2**62 + 1) / 3)
attempt(lambda: float(10**400))
attempt(lambda: 10**400 + 1.0)
attempt(lambda: 10**400 * 0.0)
