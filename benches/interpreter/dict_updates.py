def work():
    words = ["word" + str(i) for i in range(1000)] + ["a rather longer key " + str(i) for i in range(200)]
    counts = {}
    for _ in range(1000):
        for word in words:
            counts[word] = counts.get(word, 0) + 1
    sums = {}
    for i in range(1_500_000):
        key = i * 7 % 5003
        if key in sums:
            sums[key] += i
        else:
            sums[key] = i
    return sum(counts.values()), sum(sums.values())


print(work())
