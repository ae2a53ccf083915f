"""Inner agents that draw in a branch after their hops draw different numbers from a seeded generator, even if nobody joins them."""

import random

from waypoint import agent, here, me, places, receive, send, travel


def draw(caller):
    travel(places()[1])
    if here() != "nowhere":
        send(caller, random.random())


def main():
    random.seed(1)
    for _ in range(3):
        agent(draw, me())
    return len({receive() for _ in range(3)})


# It may be `Unsupported`.
# CPython 3.11 gives: 3
