from collections import Counter

c = Counter("mississippi")
print(c, c["z"], "z" in c, list(c), c.total())
print(c.most_common(), c.most_common(2), c.most_common(0), "".join(c.elements()))
c["z"] += 1
del c["m"], c["absent"]
print(c, Counter(), Counter(a=1, b=2), Counter({"x": -1}), dict(c), c.copy() == c)
