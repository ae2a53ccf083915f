def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


a = 123456789012345678901234567890123456789
for x in (a, -a):
    for y in (97, -97, 2**64 + 1, -(2**64) - 1, a, a + 1):
        q, r = divmod(x, y)
        print(q, r, q * y + r == x, x / y)
attempt(lambda: a // 0)
attempt(lambda: 10**400 / 10**399)
attempt(lambda: 10**400 / 1)
attempt(lambda: 1 / 10**400)
