def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


big = 10**30
attempt(lambda: [1, 2][big])
attempt(lambda: [1, 2][-big:big])
attempt(lambda: "abc"[::big])
attempt(lambda: "abc"[::-big])
attempt(lambda: [1] * big)
attempt(lambda: "abc".find("c", -big, big))
attempt(lambda: range(big, big + 3)[1])
attempt(lambda: len(range(big)))
attempt(lambda: list(enumerate("ab", big)))
