"""`join` brings back a setting that an inner agent first changed after its hop."""

import decimal

from waypoint import agent, places, travel


def visit():
    travel(places()[1])
    decimal.getcontext().rounding = decimal.ROUND_HALF_UP


def main():
    agent(visit).join()
    return str(round(decimal.Decimal("2.665"), 2))


# CPython 3.11 gives: "2.67"
