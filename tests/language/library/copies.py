from collections import Counter, OrderedDict, defaultdict, deque, namedtuple
from copy import copy, deepcopy
from dataclasses import dataclass


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


@dataclass(frozen=True)
class Box:
    items: list


shared = [1]
Pair = namedtuple("Pair", "a b")
for original in (
    [shared, shared], {"k": shared}, (shared,), {1}, Box(shared), Pair(shared, 2), deque([shared], 3),
    defaultdict(list, k=shared), Counter("aab"), OrderedDict(k=shared),
):
    shallow, deep = copy(original), deepcopy(original)
    shared.append(2)
    print(shallow, deep)
    shared.pop()
cycle = [shared, shared]
cycle.append(cycle)
twin = deepcopy(cycle)
print(twin[0] is twin[1], twin[0] is shared, twin[2] is twin)
