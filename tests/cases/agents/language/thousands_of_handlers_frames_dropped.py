"""Thousands of caught exceptions, each of which holds an open generator, are dropped one by one."""


def rows():
    try:
        yield 1
    finally:
        pass


def attempt():
    source = rows()
    try:
        raise ValueError(next(source))
    except ValueError as error:
        return error


def main():
    errors, total = [attempt() for _ in range(6000)], 0
    while errors:
        total += errors.pop().args[0]
    return total


# CPython 3.11 gives: 6000
