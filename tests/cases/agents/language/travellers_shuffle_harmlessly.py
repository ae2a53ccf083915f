"""Inner agents that draw the same seeded numbers give their results, if those do not depend on the numbers."""

import random

from waypoint import agent, places, travel


def total(rows):
    travel(places()[1])
    if rows:
        random.shuffle(rows)
    return sum(rows)


def main():
    random.seed(1)
    return [child.join() for child in [agent(total, [1, 2, last]) for last in (3, 4)]]


# CPython 3.11 gives: [6, 7]
