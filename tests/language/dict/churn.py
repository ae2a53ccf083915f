d = {}
for n in range(120):
    d[n * 7 % 64] = n
    if n % 3 == 0:
        d.pop(n * 5 % 64, None)
print(len(d), d)
while len(d) > 3:
    del d[next(iter(d))]
print(d, [k in d for k in range(0, 64, 8)])
