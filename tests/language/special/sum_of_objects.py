def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Vector:
    def __init__(self, *parts):
        self.parts = parts

    def __add__(self, other):
        return Vector(*map(sum, zip(self.parts, other.parts)))

    def __radd__(self, other):
        return self if other == 0 else NotImplemented

    def __pow__(self, exponent, modulus=None):
        return exponent, modulus

    def __repr__(self):
        return f"Vector{self.parts}"


vectors = [Vector(1, 2), Vector(3, 4)]
attempt(lambda: sum(vectors))
attempt(lambda: sum(vectors, Vector(10, 10)))
attempt(lambda: sum(vectors, 1))
attempt(lambda: pow(vectors[0], 2, 5))
