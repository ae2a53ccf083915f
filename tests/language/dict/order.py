d = {"b": 1, "a": 2, "c": 3, "b": 4}
print(d)
d["a"] = 5
del d["b"]
d["b"] = 6
print(d, list(reversed(d)))
print(d.popitem(), d.popitem(), d)
d["z"] = 0
print(d, d == {"z": 0, "a": 5.0}, d != {"z": 0})
