def work():
    longest = 0
    for start in range(1, 25_000):
        n, steps = start, 0
        while n != 1:
            n = 3 * n + 1 if n & 1 else n // 2
            steps += 1
        longest = max(longest, steps)
    return longest


print(work())
