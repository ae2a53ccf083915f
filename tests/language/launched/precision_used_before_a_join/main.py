"""A precision that an inner agent could restore after its hop, and does not, holds for its caller before the join too."""

from decimal import Decimal, getcontext

from waypoint import agent, here, places, travel


def leave():
    getcontext().prec = 3
    travel(places()[1])
    if here() == "nowhere":
        getcontext().prec = 28


def main():
    child = agent(leave)
    share = Decimal(2) / 3
    child.join()
    return str(share)


# It may be `Unsupported`.
# CPython 3.11 gives: "0.667"
