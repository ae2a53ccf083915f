def even(n):
    return n == 0 or odd(n - 1)


def odd(n):
    return n != 0 and even(n - 1)


def depth(n):
    return 0 if n == 0 else 1 + depth(n - 1)


fix = lambda f: (lambda x: x(x))(lambda x: f(lambda n: x(x)(n)))
print(even(21), depth(60), fix(lambda again: lambda n: n * again(n - 1) if n else 1)(22))
