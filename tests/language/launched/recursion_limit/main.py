"""After `setrecursionlimit`, a program can recurse that deep."""

import sys


def depth(count):
    return count and 1 + depth(count - 1)


def main():
    sys.setrecursionlimit(50_000)
    try:
        return depth(20_000)
    except RecursionError:
        return "RecursionError"


# It may be `Unsupported`.
# CPython 3.11 gives: 20000
