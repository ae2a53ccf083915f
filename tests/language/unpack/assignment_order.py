items = [0, 0, 0]
i = 0
i, items[i] = 1, 7
print(items)
items[i], i = 8, 2
print(items)
x = x[0] = [None]
print(x)
a, a = 1, 2
p, q, r = 1, 2, 3
p, q, r = q, r, p
print(a, p, q, r)
