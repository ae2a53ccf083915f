source = iter([3, 2, 0, 5])
while (n := next(source)) > 0:
    print(n)
print([y for x in range(5) if (y := x * x) % 2], y)


def running(values):
    total = 0
    sums = [total := total + v for v in values]
    found = any((hit := v) > 1 for v in values)
    return sums, total, found, hit


print(running([1, 2, 3]))
