from collections import Counter, OrderedDict, defaultdict, deque, namedtuple
from dataclasses import asdict, dataclass, field


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Loud(deque):
    def append(self, item):
        print("append", item)
        super().append(item)


class Point(namedtuple("Point", "x y")):
    def __new__(cls, x):
        return super().__new__(cls, x, -x)


@dataclass
class Tally:
    counts: Counter = field(default_factory=Counter)
    queue: deque = field(default_factory=deque)


loud = Loud("a")
loud.append("b")
push = loud.appendleft
print(push("c"), loud, Point(1), Point(1)._replace(y=5), max(loud), sorted(loud), [*loud], hasattr(1, "_deque_pop"))
attempt(lambda: deque.append(1, 2))
attempt(lambda: loud.pop(0))
attempt(lambda: loud["a"])
attempt(lambda: asdict(Tally(Counter("a"), deque([1]))))
attempt(lambda: Counter([[]]))
attempt(lambda: Counter([1, 1.0, True]))
attempt(lambda: dict(OrderedDict(a=1), **Counter("b")))
attempt(lambda: list(reversed(OrderedDict(a=1, b=2))))
groups = defaultdict(list)
groups |= {"self": groups}
print(groups, f"{Counter('a')} {Point(2)}", "%s %s" % Point(3), "{a}".format_map(Counter()))
