"""A weak reference dies with its object, however often it has been followed."""

import weakref


class Lease:
    pass


def main():
    lease = Lease()
    reference = weakref.ref(lease)
    for _ in range(200_000):
        reference()
    del lease
    return reference() is None


# CPython 3.11 gives: true
