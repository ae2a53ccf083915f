"""A context variable that an inner agent could reset after its hop, and does not, is set for its caller too."""

from contextvars import ContextVar

from waypoint import agent, here, places, travel

rate = ContextVar("rate", default=19)


def leave():
    token = rate.set(7)
    travel(places()[1])
    if here() == "nowhere":
        rate.reset(token)


def main():
    agent(leave).join()
    return rate.get()


# CPython 3.11 gives: 7
