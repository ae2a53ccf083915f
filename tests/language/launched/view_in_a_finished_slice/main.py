"""An `islice` that has ended has let go of its view, so the `bytearray` can be resized."""

from itertools import islice


def main():
    data = bytearray(b"abcd")
    first = islice(memoryview(data), 2)
    taken = list(first)
    data.clear()
    return taken, len(data)


# CPython 3.11 gives: [[97,98],0]
