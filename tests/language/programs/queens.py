def place(size, columns=()):
    row = len(columns)
    if row == size:
        yield columns
        return
    for column in range(size):
        if all(c != column and abs(c - column) != row - r for r, c in enumerate(columns)):
            yield from place(size, columns + (column,))


for solution in place(4):
    print("\n".join("." * c + "Q" + "." * (3 - c) for c in solution), end="\n\n")
