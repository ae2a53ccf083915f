import json
from collections import Counter, defaultdict, deque


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


groups = defaultdict(list)
groups["a"].append(1)


class Row(dict):
    pass


print(json.dumps([groups, Counter("abb"), Row(x=1)]))
attempt(lambda: json.dumps(deque()))
attempt(lambda: json.dumps(groups.keys()))
