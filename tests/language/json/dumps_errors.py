import json


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


cycle = []
cycle.append({"again": cycle})
shared = [1]
attempt(lambda: json.dumps(cycle))
attempt(lambda: json.dumps([shared, shared]))
attempt(lambda: json.dumps({1}))
attempt(lambda: json.dumps(b"a"))
attempt(lambda: json.dumps({(1,): 2}))
attempt(lambda: json.dumps({(1,): 2, "a": 1}, skipkeys=True))
attempt(lambda: json.dumps(float("inf"), allow_nan=False))
attempt(lambda: json.dumps({1: 1, "a": 2}, sort_keys=True))
attempt(lambda: json.dumps(range(2)))
