def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: "abc".startswith(("x", "ab")))
attempt(lambda: "abc".startswith(()))
attempt(lambda: "abc".startswith("b", 1))
attempt(lambda: "abc".startswith("bc", 1, 2))
attempt(lambda: "abc".startswith("", 3))
attempt(lambda: "abc".startswith("", 4))
attempt(lambda: "abc".endswith("b", 0, -1))
attempt(lambda: "abc".endswith("abcd"))
attempt(lambda: "abc".startswith(["a"]))
attempt(lambda: "abc".endswith(("x", 1)))
