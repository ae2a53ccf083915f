print([(x, y) for x in range(3) if x for y in range(x) if y != 5 if x > y])
print([[row * col for col in range(3)] for row in range(3)])
print({k: v for k, (v, *_) in {"a": "xy", "b": "z"}.items()})
print([x for x in [[1, 2], [3]] for x in x])
x = "kept"
print([x for x in x], x)


def rebuild(items):
    items = [items[0] + i for i in items]
    return items


print(rebuild([1, 2]))
