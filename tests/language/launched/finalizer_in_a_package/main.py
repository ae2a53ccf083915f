"""A finalizer of an installed package runs when its object is dropped."""

import leases


def main():
    leases.Lease()
    return leases.EVENTS


# CPython 3.11 gives: ["released"]
