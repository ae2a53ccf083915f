class Upper(dict):
    def __setitem__(self, key, value):
        super().__setitem__(key.upper(), value)

    def __missing__(self, key):
        return key * 2


d = Upper(a=1)
d["b"] = 2
d.update(c=3)
print(d, d["x"], d.get("x"), "x" in d, d == {"a": 1, "B": 2, "c": 3})
print({**d}, type(d.copy()).__name__, list(d.items()), "{B}{q}".format_map(d))
