"""A program in its own right, and the sibling that the other programs here import."""

UNIT = {"name": "cm"}


class ShapeError(ValueError):
    pass


class Square:
    def __init__(self, side):
        if side < 0:
            raise ShapeError(side)
        self.side = side

    def area(self):
        return self.side**2


def describe(shape):
    return f"{shape.area()} {UNIT['name']}"


print("loaded", __name__)
