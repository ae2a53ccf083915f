import shapes
import shapes as again
from shapes import ShapeError, Square, describe

UNIT = {"name": "ours, not theirs"}


class Cube(Square):
    def area(self):
        return 6 * super().area()


print(describe(Cube(2)), shapes is again, shapes.UNIT, Square, Cube)
try:
    shapes.Square(-1)
except ShapeError as error:
    print(repr(error))
