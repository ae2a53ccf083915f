"""Inner agents that hop, and then draw only if a test says so, draw different numbers from a generator that their caller has seeded."""

import random

from waypoint import agent, here, places, travel


def draw():
    travel(places()[1])
    if here() != "nowhere":
        return random.random()


def main():
    random.seed(1)
    return len({child.join() for child in [agent(draw) for _ in range(3)]})


# It may be `Unsupported`.
# CPython 3.11 gives: 3
