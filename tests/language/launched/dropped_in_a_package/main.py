"""A generator of an installed package is closed when its variable is given another value."""

import ledger


def main():
    rows = ledger.rows()
    next(rows)
    rows = None
    return ledger.EVENTS


# CPython 3.11 gives: ["closed"]
