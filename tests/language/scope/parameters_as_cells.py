def run(a, *rest, key=1, **others):
    read = lambda: (a, rest, key, others)
    first = read()
    a, rest, key, others = "new", None, key + 1, 0
    return first, read()


def shadow(x):
    return (lambda x: lambda: x)(x + 1)(), [x for x in range(x)], x


print(run(1, 2, z=3), shadow(2))
