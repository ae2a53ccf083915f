def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Token:
    pass


def function():
    pass


token = Token()
keys = [None, 0, "", b"", (), 1.5, (1, ("a", 2.0)), 2**80, token, Token, function, len, int, range(3)]
d = {key: index for index, key in enumerate(keys)}
print([d[key] for key in keys])
print(d[False], d[(True, ("a", 2))], d[4**40], Token() in d, d[range(0, 3)])
attempt(lambda: {{}: 1})
attempt(lambda: {set(): 1})
