def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def solve(rows):
    for i in range(len(rows)):
        pivot = max(range(i, len(rows)), key=lambda r: abs(rows[r][i]))
        rows[i], rows[pivot] = rows[pivot], rows[i]
        rows[i] = [x / rows[i][i] for x in rows[i]]
        for r, row in enumerate(rows):
            if r != i:
                row[:] = [x - row[i] * y for x, y in zip(row, rows[i])]
    return [row[-1] for row in rows]


attempt(lambda: solve([[2, 1, -1, 8], [-3, -1, 2, -11], [-2, 1, 2, -3]]))
attempt(lambda: solve([[1, 2, 3], [2, 4, 6]]))
