items = [1, 2, 3]
a, b = iter(items), iter(items)
print(next(a), next(a), next(b), iter(a) is a)
items[2] = "changed"
for x in b:
    print(x, next(b, None))
print(list(a), [(x, y) for x in items for y in items if x is not None][:4])
for source in ("ab", b"ab", (1, 2), range(2), {1: 0, 2: 0}, {1: 0, 2: 0}.values()):
    cursor = iter(source)
    print(next(cursor), list(cursor), list(cursor))
