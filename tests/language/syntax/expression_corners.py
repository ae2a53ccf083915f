f = lambda *a, k=lambda: 1, **n: (a, k(), n)
print(f(1, *[2], z=3), (lambda: lambda: 2)()(), [x for x in (1, 2) if x if not x - 1])
print(1 if 0 else 2 if 0 else 3, not 1 in [1], 1 not in [2], 2 * -3 ** 2, (1, 2)[::-1][0])
print(sum(x for x in [1, 2]), {1: 2, }, [1, ], (), (((1))), {*()}, "a" "b"[1])
a = b = c = 1,
del (a), [b]
x: int; y: list = 1, 2
print(c, y, 1<2>1!=0, 5--5, 7//2*2, 1if c else 2)
