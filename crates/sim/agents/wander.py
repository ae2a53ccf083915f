"""Hops among all the depots at random, at a steady pace, and leaves no marks."""

from waypoint import here, randbytes, random, sleep, travel


def main(depots, hops, pause):
    cargo = randbytes(1024)
    for _ in range(hops):
        sleep(pause * (0.5 + random()))
        there = here()
        while there == here():
            there = f"depot-{int(random() * depots)}"
        travel(there)
    return len(cargo)
