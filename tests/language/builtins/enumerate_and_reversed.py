def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: list(enumerate("ab", start=-1)))
attempt(lambda: list(enumerate(iterable="a")))
attempt(lambda: list(enumerate("ab", 2**63 - 1)))
attempt(lambda: enumerate("a", 1.0))
attempt(lambda: list(reversed((1, 2))))
attempt(lambda: list(reversed(b"ab")))
attempt(lambda: reversed({1}))
attempt(lambda: reversed(iter([])))
attempt(lambda: len(enumerate("")))
numbered = enumerate("abc")
print(next(numbered), dict(numbered), isinstance(numbered, enumerate))
