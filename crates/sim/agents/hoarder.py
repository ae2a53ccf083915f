"""Returns a large result, which cannot be compressed by more than half."""

from waypoint import randbytes


def main(size):
    return randbytes(size // 2).hex()
