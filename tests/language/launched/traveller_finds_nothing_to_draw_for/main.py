"""A seeded caller keeps its numbers if its inner agent draws only in a loop that turns out, after the hop, to be empty."""

import random

from waypoint import agent, places, travel


def draw():
    travel(places()[1])
    rows = [place for place in places() if place == "nowhere"]
    return [random.random() for _ in rows]


def main():
    random.seed(1)
    agent(draw).join()
    return random.random()


# CPython 3.11 gives: 0.13436424411240122
