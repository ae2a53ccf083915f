def run():
    x = "old"
    try:
        x = [1, 2][0] + None
    except TypeError:
        print(x)
    try:
        x = 1 < 2 < None
    except TypeError:
        print(x)
    try:
        x = [n // (n - 1) for n in range(3)]
    except ZeroDivisionError:
        print(x)
    try:
        x, (y, z) = "new", 5
    except TypeError:
        print(x)
    x = (x and 0) or x + "er"
    return x


print(run())
