def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


a = b = [1]
a += (2, 3)
a *= 2
print(b, a is b)
a = a + [4]
print(b, a is b, a[:] is a, list(a) is a)
grid = [[0] * 2] * 2
grid[0][0] = 1
b *= 0
print(grid, b)
attempt(lambda: a + (1,))
attempt(lambda: a * "2")
attempt(lambda: a * -1)
