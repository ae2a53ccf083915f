def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Two:
    def __index__(self):
        return 2


two = Two()
attempt(lambda: "abcd"[two])
attempt(lambda: [1, 2, 3][two:])
attempt(lambda: (1, 2, 3)[::two])
attempt(lambda: list(range(two)))
attempt(lambda: "ab" * two)
attempt(lambda: hex(two))
attempt(lambda: int(two))
attempt(lambda: float(two))
attempt(lambda: [1, 2, 3].pop(two))
attempt(lambda: two + 1)
