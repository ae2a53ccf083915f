def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: ",".join([]))
attempt(lambda: ",".join("abc"))
attempt(lambda: "".join(str(n) for n in range(4)))
attempt(lambda: "é".join({"a": 1, "b": 2}))
attempt(lambda: ",".join(["a", 1]))
attempt(lambda: ",".join(5))
attempt(lambda: ",".join([b"a"]))
attempt(lambda: str.join("-", ("x", "", "y")))
