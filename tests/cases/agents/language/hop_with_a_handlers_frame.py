"""A caught exception hops without the large list in which its catcher kept a generator."""

from waypoint import places, travel


def rows():
    try:
        yield 1
    finally:
        pass


def attempt():
    held = [rows(), "x" * 20_000_000]
    try:
        raise ValueError(next(held[0]))
    except ValueError as error:
        return error


def main():
    error = attempt()
    travel(places()[1])
    return error.args


# CPython 3.11 gives: [1]
