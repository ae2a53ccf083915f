def source(*items):
    try:
        yield from items
    finally:
        print("closed")


class Stops:
    def __radd__(self, other):
        raise StopIteration("the reader's")


def shadowed(sum=lambda items: type(items).__name__):
    return sum(n for n in range(3))


print(sum(a * b for a in range(4) if a for b in range(a)), sum(n / 10 for n in range(4)))
print(set(n % 3 for n in range(9)), dict((n % 2, n) for n in range(5)), shadowed())
print(tuple(c for c in "ab"), sorted(-n for n in range(3)), "-".join(c * 2 for c in "ab"))
print([each() for each in list((lambda: n) for n in range(2))])
print(any((last := n) > 1 for n in source(1, 2, 3)), last)
print(all(n for row in ([1], [2, 0, 3]) for n in source(*row)), all(n for n in ()))
for attempt in (
    lambda: list(next(iter(())) for _ in "a"),
    lambda: sum(Stops() for _ in "a"),
    lambda: sum(1 // n for n in (1, 0)),
    lambda: set([n] for n in range(2)),
    lambda: any(n for n in 7),
):
    try:
        attempt()
    except Exception as error:
        print(type(error).__name__, repr(error.__cause__))
try:
    pass
finally:
    print(sum(n for n in range(3)))
print(type(n for n in ()).__name__)
