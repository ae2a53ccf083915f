def count(limit):
    for i in range(limit):
        yield i


def evens(numbers):
    for number in numbers:
        if number % 2 == 0:
            yield number


def relay(numbers):
    yield from numbers


print(sum(x * x for x in relay(evens(count(3_000_000)))))
