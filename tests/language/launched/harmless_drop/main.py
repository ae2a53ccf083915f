"""A program runs if the cleanup of the generator that it drops makes no difference."""

import io


def lines(text):
    with io.StringIO(text) as file:
        yield from file


def main():
    source = lines("head\nrest")
    head = next(source)
    source = None
    return head


# CPython 3.11 gives: "head\n"
