def fib(n):
    if n < 2:
        return n
    return fib(n - 1) + fib(n - 2)


def clamp(value, low=0, high=100):
    return low if value < low else high if value > high else value


def work():
    total = 0
    for i in range(1_000_000):
        total += clamp(i % 150)
    return fib(31) + total


print(work())
