def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


a, b = {"x": 1, "y": 2}, {"y": 2, "z": 3}
print(sorted(a.keys() & b.keys()), sorted(a.keys() | b), sorted(a.keys() - ["x"]))
print(sorted(a.keys() ^ b.keys()), sorted(a.items() & b.items()), sorted({"x", "q"} - a.keys()))
print(a.keys() == {"y", "x"}, a.keys() <= {"x"}, a.items() >= {("x", 1)}, a.keys() == ["x", "y"])
print(a.keys().isdisjoint("pq"), a.values() == a.values())
attempt(lambda: a.values() & b.values())
