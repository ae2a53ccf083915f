def numbers():
    for n in range(9):
        print("yield", n)
        yield n


a = b = "unset"
source = numbers()
try:
    a, b = source
except ValueError:
    print(a, b, next(source))
