from math import gcd


class Ratio:
    def __init__(self, top, bottom=1):
        common = gcd(top, bottom) * (-1 if bottom < 0 else 1)
        self.top, self.bottom = top // common, bottom // common

    def __add__(self, other):
        if isinstance(other, int):
            other = Ratio(other)
        return Ratio(self.top * other.bottom + other.top * self.bottom, self.bottom * other.bottom)

    __radd__ = __add__

    def __rtruediv__(self, n):
        return Ratio(n * self.bottom, self.top)

    def __float__(self):
        return self.top / self.bottom

    def __repr__(self):
        return f"{self.top}/{self.bottom}"


root = Ratio(1)
for _ in range(20):
    root = 1 + 1 / (1 + root)
harmonic = sum(Ratio(1, n) for n in range(1, 51))
print(root, float(root), harmonic, float(harmonic))
