class A:
    label = "A"

    @classmethod
    def make(cls):
        return cls.__name__

    @property
    def size(self):
        return 1

    @staticmethod
    def helper():
        return "helper"


class B(A):
    label = "B"

    @classmethod
    def make(cls):
        return "via " + super().make()

    @property
    def size(self):
        return super().size + 1

    def walk(self):
        yield super().label
        yield super().helper()
        yield (lambda: self)() is self, __class__.__name__


class C(B):
    pass


print(C.make(), C().size, list(C().walk()))
