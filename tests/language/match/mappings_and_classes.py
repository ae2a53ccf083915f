from dataclasses import dataclass


@dataclass
class Point:
    x: int
    y: int


class Keys:
    first = second = "k"


def describe(value):
    match value:
        case {"kind": "move", "to": Point(0, y=y), **rest}:
            return f"up {y} {rest}"
        case {"kind": str(kind)}:
            return kind
        case {}:
            return "mapping"
        case Point(z=1):
            return "never"
        case Point(x, y) if x > y:
            return "below"
        case bool() | float():
            return "bool or float"
        case int(n) | list([n]):
            return n


print(describe({"kind": "move", "to": Point(0, 4), "fast": True}))
for each in [{"kind": "move", "to": 1}, {"kind": 1}, Point(2, 1), Point(1, 2), True, 7, [8]]:
    print(describe(each))

try:
    match Point(1, 2):
        case Point(1, 2, 3):
            pass
except TypeError:
    print("too many")
try:
    match {"k": 1, "j": 2}:
        case {Keys.first: _, Keys.second: _}:
            pass
except ValueError:
    print("duplicate")
