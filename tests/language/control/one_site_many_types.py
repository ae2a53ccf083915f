def apply(a, b):
    return a + b, a < b, a == b, a * 2


for a, b in [
    (1, 2),
    (2**62, 2**62),
    (1.5, 2),
    (1, 1.0),
    ("a", "b"),
    ([1], [0]),
    (True, True),
    ((), ()),
    (3, 4),
]:
    print(apply(a, b))
total = 1
for step in (2**31, 2**31, 4, -1, 0.5, 0):
    total *= step
    print(total)
for container in ([5, 6], (5, 6), "56", b"56", {1: 6, 0: 5}, range(5, 7)):
    first, second = container
    print(container[1], first, second)
