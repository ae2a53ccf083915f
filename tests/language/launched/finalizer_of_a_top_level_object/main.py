"""A finalizer of an installed package runs when its object is dropped, even if a top level made that."""

import leases

HELD = [leases.Lease()]


def main():
    HELD.clear()
    return leases.EVENTS


# CPython 3.11 gives: ["released"]
