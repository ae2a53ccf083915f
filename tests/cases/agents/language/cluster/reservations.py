"""Drops one of thousands of generators, stores how many reservations are left, and waits."""

from waypoint import agent, rebind, sleep, travel

RESERVED = set()
ENDS = {"hop": lambda: travel("depot-1"), "inner": lambda: agent(sleep, 0), "raise": lambda: 1 / 0}


def reserve(number):
    RESERVED.add(number)
    try:
        yield
    finally:
        RESERVED.discard(number)


def main(end):
    held = {number: reserve(number) for number in range(3000)}
    for number in held:
        next(held[number])
    held.update({1500: None})
    rebind("inventory").put(end, len(RESERVED))
    ENDS[end]()
