from dataclasses import dataclass


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


@dataclass(frozen=True)
class Cell:
    row: int
    column: int


seen = {Cell(0, 0): "origin"}
seen[Cell(0, 0)] += "!"
print(seen, Cell(0, 1) in seen, (0, 0) in seen, len({Cell(1, 2), Cell(1, 2), Cell(2, 1)}))
attempt(lambda: {Cell([], 1)})
