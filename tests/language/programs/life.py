from collections import Counter

AROUND = [(dx, dy) for dx in (-1, 0, 1) for dy in (-1, 0, 1) if dx or dy]


def step(alive):
    near = Counter((x + dx, y + dy) for x, y in alive for dx, dy in AROUND)
    return {cell for cell, n in near.items() if n == 3 or n == 2 and cell in alive}


alive = {(1, 0), (2, 1), (0, 2), (1, 2), (2, 2)}
for generation in range(4):
    alive = step(alive)
    print("/".join("".join(".#"[(x, y) in alive] for x in range(4)) for y in range(4)))
