def distance(a, b):
    above = list(range(len(b) + 1))
    for i, x in enumerate(a, 1):
        row = [i]
        for j, y in enumerate(b, 1):
            row.append(min(row[-1] + 1, above[j] + 1, above[j - 1] + (x != y)))
        above = row
    return above[-1]


for pair in [("kitten", "sitting"), ("", "abc"), ("naïve", "naive")]:
    print("%r to %r:" % pair, distance(*pair))
