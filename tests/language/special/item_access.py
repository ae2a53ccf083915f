def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Logged:
    def __getitem__(self, key):
        print("get", key)
        return 1

    def __setitem__(self, key, value):
        print("set", key, value)

    def __delitem__(self, key):
        print("del", key)


x = Logged()
x[-1] = x["k"]
x[1:2] += 5
x[1, 2], x[::] = "ab"
del x[0], x[:3]
for x["loop"] in range(2):
    pass
attempt(lambda: object()[0])
attempt(lambda: len(x))
