"""A finalizer of an installed package runs when its object is dropped, even if thousands of others wait."""

import leases


def main():
    held = [leases.Lease() for _ in range(10_000)]
    del held[5000]
    return list(leases.EVENTS)


# CPython 3.11 gives: ["released"]
