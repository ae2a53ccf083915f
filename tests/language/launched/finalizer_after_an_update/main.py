"""A finalizer runs when `update` drops its object from a dict of thousands."""

import leases


def main():
    held = {number: leases.Lease() for number in range(10_000)}
    held.update({5000: None})
    return list(leases.EVENTS)


# It may be `Unsupported`.
# CPython 3.11 gives: ["released"]
