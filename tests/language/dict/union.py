def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


a = {"x": 1, "y": 2}
alias = a
print(a | {"x": 0, "z": 3}, a)
a |= [("w", 4)]
a |= {"y": None}
print(alias)
attempt(lambda: a | [("w", 4)])
attempt(lambda: a + a)
