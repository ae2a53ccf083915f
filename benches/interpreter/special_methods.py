class Vector:
    def __init__(self, x, y):
        self.x = x
        self.y = y

    def __add__(self, other):
        return Vector(self.x + other.x, self.y + other.y)

    def __eq__(self, other):
        return isinstance(other, Vector) and self.x == other.x and self.y == other.y

    @property
    def size(self):
        return abs(self.x) + abs(self.y)


def work():
    at, step, total = Vector(0, 0), Vector(x=1, y=-1), 0
    for _ in range(500_000):
        at = at + step
        total += at.size + (at == step)
    return total


print(work())
