class Shape:
    made = 0

    @classmethod
    def create(cls, *args):
        cls.made += 1
        return cls()

    @staticmethod
    def add(a, b=1):
        return a + b

    measure = len
    wrapped = staticmethod(lambda: "wrapped")


class Square(Shape):
    pass


s = Square.create().create(1)
print(type(s).__name__, Shape.made, Square.made, s.add(1), Shape.add(1, b=5), s.measure("ab"), s.wrapped())
