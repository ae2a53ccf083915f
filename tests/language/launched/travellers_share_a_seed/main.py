"""Inner agents that hop draw different numbers from a generator that their caller has seeded."""

import random

from waypoint import agent, places, travel


def draw():
    travel(places()[1])
    return random.random()


def main():
    random.seed(1)
    return len({agent(draw).join() for _ in range(3)})


# CPython 3.11 gives: 3
