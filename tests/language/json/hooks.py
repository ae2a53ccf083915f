import json


class Point:
    def __init__(self, x):
        self.x = x


def encode(value):
    if isinstance(value, Point):
        return {"point": value.x}
    return sorted(value)


text = json.dumps([Point(Point(1)), {2, 1}], default=encode)
print(text, json.dumps([b"a"], default=str))
print(json.loads(text, object_hook=lambda d: tuple(d.values())))
print(json.loads('{"a": 1, "a": 2.50}', object_pairs_hook=list, parse_float=str, parse_int=float))
