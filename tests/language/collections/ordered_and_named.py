import json
from collections import OrderedDict, defaultdict, namedtuple


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


cache = OrderedDict(a=1, b=2, c=3)
cache.move_to_end("a")
cache.move_to_end("c", last=False)
print(cache, cache.keys(), cache.items(), cache.values(), cache.keys() & {"a"}, {"z"} & cache.keys(), json.dumps(cache))
print(cache.popitem(last=False), cache == {"a": 1, "b": 2}, cache == OrderedDict(a=1, b=2), cache | {"z": 0})
print(OrderedDict(), OrderedDict.fromkeys("ab"), defaultdict.fromkeys("a"), {"x": 1} | defaultdict(int))
Point = namedtuple("Point", "x, y", defaults=[0])
point = Point(1)
print(Point, point, Point(y=1, x=2), point._replace(x=5), point._asdict(), Point._make("ab"), {point: 1}[1, 0])
print(namedtuple("T", ["a", "def", "a"], rename=True)._fields, Point._field_defaults, point + (1,), json.dumps(point))
attempt(lambda: Point())
attempt(lambda: Point(1, x=1))
attempt(lambda: setattr(point, "x", 1))
attempt(lambda: setattr(point, "z", 1))
attempt(lambda: point._replace(z=1))
attempt(lambda: namedtuple("T", "_a"))
