from collections import deque


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


d = deque("bc")
d.appendleft("a")
d.extend("de")
d.extendleft("12")
print(d, d.pop(), d.popleft(), d[0], d[-1], len(d), "b" in d)
d[1] = "A"
del d[0]
d.insert(1, "x")
d.remove("c")
d.reverse()
print(d, d.index("x"), d.count("A"), list(reversed(d)), d == deque("dbxA"), d == list(d), d + d)
attempt(lambda: deque().pop())
attempt(lambda: deque().popleft())
attempt(lambda: d[9])
attempt(lambda: d[1:])
attempt(lambda: d.remove("?"))
attempt(lambda: [d.append(0) for _ in d])
