from collections import deque

MAZE = ["S..#....", ".#.#.##.", ".#...#..", ".####.#.", "......#E"]
cells = {(r, c): ch for r, row in enumerate(MAZE) for c, ch in enumerate(row) if ch != "#"}
came_from = {(0, 0): None}
queue = deque(came_from)
while cells[at := queue.popleft()] != "E":
    r, c = at
    for step in ((r + 1, c), (r, c + 1), (r - 1, c), (r, c - 1)):
        if step in cells and step not in came_from:
            came_from[step] = at
            queue.append(step)
while at := came_from[at]:
    cells[at] = "*"
for r in range(5):
    print("".join(cells.get((r, c), "#") for c in range(8)))
