names = {}
exec("match [3, {'a': 4, 'b': 5}, 6]:\n    case [count, {'a': globals, **locals}, *rest] if count: pass", names)
print([names[name] for name in ("count", "globals", "locals", "rest")])

inner = {}
exec("match 1, 2:\n    case (first, 3): pass\n    case (1, _ as second): total = [second for _ in 'ab' if second]", inner, inner)
print("first" in inner and inner["first"] != 1, inner["total"])
