from collections import Counter


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


a, b = Counter(x=3, y=1), Counter(y=2, z=1)
print(a + b, a - b, a & b, a | b)
a.subtract(b)
print(a, +a, -a, list(a.elements()))
a.update("zz")
a.update({"x": 10}, w=1)
print(a)
a -= Counter(x=13)
a += b
print(a, Counter(a=1, b=0) == Counter(a=1), Counter(a=1) <= Counter(a=2))
attempt(lambda: a + {"x": 1})
