class Point(tuple):
    def __new__(cls, x, y):
        return super().__new__(cls, (x, y))

    @property
    def x(self):
        return self[0]


p = Point(1, 2)
x, y = p
print(p, p.x, x + y, p == (1, 2), p < (1, 3), {p: "found"}[(1, 2)], "%d,%d" % p, type(p + p).__name__)
