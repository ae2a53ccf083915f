"""An agent can hop after it has imported a large table."""

from waypoint import places, travel


def main():
    import rates
    travel(places()[1])
    return len(rates.ROWS)


# CPython 3.11 gives: 50000
