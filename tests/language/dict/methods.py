def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


d = {"a": 1}
print(d.get("a"), d.get("b"), d.get("b", 0), d.setdefault("a", 5), d.setdefault("n"), d)
print(d.pop("n"), d.pop("n", "gone"), d.update([("x", 1)], y=2), d.update(), d)
attempt(lambda: d.pop("n"))
attempt(lambda: d["n"])
attempt(lambda: {}.popitem())
attempt(lambda: d.get([]))
attempt(lambda: [] in d)
attempt(lambda: d.get("a", default=1))
attempt(lambda: d < d)
attempt(lambda: (d.copy(), d.clear(), d))
