def work():
    total = 0
    for _ in range(300):
        squares = [x * x for x in range(3000) if x % 3]
        index = {value: i for i, value in enumerate(squares)}
        residues = {value % 101 for value in squares}
        total += len([a + b for a, b in zip(squares, index)]) + len(residues)
        total += len([key for key, value in index.items() if value & 1])
    return total


print(work())
