def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class A:
    def __init__(self, n):
        self.log = [n]

    def who(self):
        return "A" + self.suffix()

    def suffix(self):
        return "a"


class B(A):
    def __init__(self, n):
        super().__init__(n=n + 1)
        self.log.append("B")

    def who(self):
        return "B" + super(B, self).who()


class C(B):
    def who(self):
        return "C" + super().who() + super(B, self).who() + A.suffix(self)

    def suffix(self):
        return "c"


print(C(1).log, C(1).who(), super(C, C(0)).who())
attempt(lambda: super(C, A(0)))
attempt(lambda: super(A, C(0)).who)
