"""Thousands of open generators may be dropped together."""


def rows():
    try:
        yield 1
    finally:
        pass


def main():
    many = [rows() for _ in range(10_000)]
    total = sum([next(each) for each in many])
    many = None
    return total


# CPython 3.11 gives: 10000
