"""Hops among all the depots at random, at a steady pace, and leaves no marks."""

from waypoint import here, now, randbytes, random, sleep, travel


def main(depots, seconds, pause):
    cargo = randbytes(1024)
    end = now() + seconds
    while now() < end:
        sleep(2 * pause * random())
        there = here()
        while there == here():
            there = f"depot-{int(random() * depots)}"
        travel(there)
    return len(cargo)
