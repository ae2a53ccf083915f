"""A precision that an inner agent restores by hand is back before the join, even if it enters `localcontext` through an `ExitStack`."""

from contextlib import ExitStack
from decimal import getcontext, localcontext

from waypoint import agent, places, travel


def leave():
    getcontext().prec = 3
    travel(places()[1])
    with ExitStack() as stack:
        stack.enter_context(localcontext())
    getcontext().prec = 28


def main():
    child = agent(leave)
    precision = getcontext().prec
    child.join()
    return precision


# It may be `Unsupported`.
# CPython 3.11 gives: 28
