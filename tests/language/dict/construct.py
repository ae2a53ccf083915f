def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: dict())
attempt(lambda: dict(a=1, b=2))
attempt(lambda: dict([("a", 1), "bc", [1, 2]], a=3))
attempt(lambda: dict({1: 2}, x=0))
attempt(lambda: dict(zip("ab", range(2))))
attempt(lambda: dict.fromkeys("aba"))
attempt(lambda: dict.fromkeys([1, 2], []))
attempt(lambda: dict([1]))
attempt(lambda: dict([(1, 2, 3)]))
attempt(lambda: dict({}, {}))
attempt(lambda: {**{"a": 1}, "b": 2, **{"a": 3}})
attempt(lambda: {**[1]})
