"""Grows at every step, long after it was admitted. Each step counts itself, and most begin with a row of the first place."""

from random import Random
from zlib import crc32

from waypoint import rebind, resource, sleep, travel

board = rebind("manifests")


def main(name, seed, route, step_bytes):
    first, rng, cargo, seen = resource("manifests"), Random(seed), [], []
    for index, place in enumerate(route):
        travel(place)
        sleep(0.3)
        seen.append(first.add(f"grown/{name}", 1))
        cargo.append(rng.randbytes(step_bytes))
        board.add(f"grow/{name}/{index}", 1)
        print(index)
    sleep(0.3)
    return [seen, [crc32(part) for part in cargo]]
