from collections import Counter, defaultdict

print(list({0, 8, 16, 24}), list({24, 16, 8, 0}), list({3 * 8, 2**4, 8, 0}), list({24.0, 16, 8, 0}))
print(5 in {1, 9, 17}, list({17, 9, 1}), [it for it in {9, 17, 1}])
for size in range(1, 14):
    counts = Counter(n * 37 % 101 for n in range(size))
    for keys in counts.keys(), defaultdict(int, counts).keys(), dict(counts).keys():
        print(list(keys - {0}), list(keys | {5}), list(keys ^ {37}), list({5} | keys))
print({1, 1.0, 2}, {1.0, 1, 2}, [list({2, 10, 18}) for _ in {18, 10, 2}])
