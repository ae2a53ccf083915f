s = {1, 2, 3}
try:
    for n in s:
        s.add(n + 10)
except RuntimeError:
    print("RuntimeError", len(s))
drained = []
while s:
    drained.append(s.pop())
print(len(drained), s, sorted({n % 3 for n in range(10)}), sorted({*"ab", *"bc"}))
