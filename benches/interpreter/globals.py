grid = {}
total = 0
for i in range(1_000_000):
    total += i % 7
    if i % 4 == 0:
        grid[i % 50, i % 31] = total
print(total, len(grid))
