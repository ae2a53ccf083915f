def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Audited:
    def __init__(self):
        self.a = 1

    def __setattr__(self, name, value):
        print("set", name, value)
        super().__setattr__(name, value * 2)

    def __delattr__(self, name):
        print("del", name)
        object.__delattr__(self, name)


x = Audited()
x.a += 1
object.__setattr__(x, "b", 5)
print(x.a, x.b)
del x.b
attempt(lambda: x.b)
