class A:
    def __init__(self, flip):
        if flip:
            self.y, self.x = "y", "x"
        else:
            self.x = "only"


class B:
    x = "class"


class C:
    @property
    def x(self):
        return "property"


class D:
    def __getattr__(self, name):
        return "fallback"


for thing in [A(0), A(1), B(), C(), D(), B, A(0)] * 2:
    print(thing.x)
