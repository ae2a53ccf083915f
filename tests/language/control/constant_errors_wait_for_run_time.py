def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def never():
    return 1 / 0, "a" + 1, (1,)[5], 1 << -1, "x" * 10**12


if False:
    print(10**10**10)
while 0:
    print("no")
else:
    print("else")
attempt(lambda: 1 // 0)
attempt(lambda: -"a")
attempt(lambda: "abc"[3])
attempt(lambda: (0.0, -0.0, 0, False))
attempt(lambda: 2**64 - 1)
attempt(lambda: 1 if () else 2)
