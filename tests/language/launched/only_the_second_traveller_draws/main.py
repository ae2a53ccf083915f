"""An inner agent gets CPython's numbers if the one before it, which has yet to be joined, finds nothing to draw for."""

import random

from waypoint import agent, places, travel


def draw(name):
    travel(places()[1])
    rows = [place for place in places() if place == name]
    return [random.random() for _ in rows]


def main():
    random.seed(1)
    return [child.join() for child in [agent(draw, "nowhere"), agent(draw, places()[0])]]


# It may be `Unsupported`.
# CPython 3.11 gives: [[], [0.13436424411240122]]
