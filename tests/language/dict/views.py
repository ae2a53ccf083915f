def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


d = {"a": 1}
keys, values, items = d.keys(), d.values(), d.items()
d["b"] = [2]
print(keys, values, items, len(items))
print("b" in keys, [2] in values, ("a", 1) in items, ("a", 2) in items, 1 in items)
print(list(reversed(items)), list(reversed(values)), type(keys).__name__)
d.clear()
print(bool(keys), items)
attempt(lambda: keys[0])
attempt(lambda: next(keys))
