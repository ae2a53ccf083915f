from dataclasses import FrozenInstanceError, dataclass, replace


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


@dataclass(frozen=True)
class Point:
    x: int
    y: int = 0


p = Point(1)
attempt(lambda: setattr(p, "x", 2))
attempt(lambda: setattr(p, "z", 2))
attempt(lambda: delattr(p, "x"))
attempt(lambda: replace(p, y=5))
attempt(lambda: replace(p, z=5))
attempt(lambda: issubclass(FrozenInstanceError, AttributeError))
