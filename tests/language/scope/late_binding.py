late = [lambda: i for i in range(3)]
early = [lambda i=i: i for i in range(3)]
print([f() for f in late], [f() for f in early])


def fresh_cells():
    return [[lambda: i for i in range(n)] for n in (1, 3)]


print([[f() for f in row] for row in fresh_cells()])


def read():
    return later


later = 1
print(read())
later = 2
print(read())
