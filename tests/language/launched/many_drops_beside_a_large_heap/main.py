"""Dropping a variable's generator takes no more fuel if the agent holds much other data."""


def rows():
    try:
        yield 1
    finally:
        pass


def first():
    source = rows()
    return next(source)


def main():
    large = [[number] for number in range(50_000)]
    return sum(first() for _ in large)


# CPython 3.11 gives: 50000
