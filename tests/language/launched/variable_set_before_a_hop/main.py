"""A context variable that an inner agent sets for good before it hops is set for its caller too."""

from contextvars import ContextVar

from waypoint import agent, places, travel

rate = ContextVar("rate", default=19)


def leave():
    rate.set(7)
    travel(places()[1])


def main():
    agent(leave).join()
    return rate.get()


# CPython 3.11 gives: 7
