"""What the agents' sources say, worked out in plain Python."""

import decimal
import functools
import hashlib
import zlib
from pathlib import Path


def digest(text):
    return hashlib.sha256(text.encode()).hexdigest()[:12]


def routes_of(launch):
    """For each agent of a launch of `rover.py`, the stops that it has to make."""
    name, plan = launch["args"]
    routes = {
        name if index == 0 else f"{name}.{index}": route
        for index, route in enumerate(plan["routes"])
    }
    if plan["kind"] == "team":
        routes[f"{name}.ledger"] = [[stop[0], 0, "t", 0] for stop in plan["routes"][0][::3]]
    return routes


def entries_of(route):
    """The (place, nap, series) of each entry that a route makes. An entry after a nap has no place of its own."""
    for place, nap, series, _ in route:
        yield place, 0, series
        if nap:
            yield None, nap, series


@functools.lru_cache(maxsize=4096)
def letter(name, sender, receiver, number, size):
    return digest(digest(f"{name}/{sender}/{receiver}/{number}") * (size // 12))


def talk(rounds):
    own = echo = ""
    for _ in range(rounds):
        echo = digest(f"{echo}<{own}")
        own = digest(f"{own}+{own}>{echo}")
    return [own, echo]


@functools.cache
def _keepsake_code():
    return compile(
        (Path(__file__).resolve().parent / "agents" / "keepsake.py").read_text(),
        "keepsake.py",
        "exec",
    )


def keepsake(trail):
    module = {"__name__": "keepsake"}
    exec(_keepsake_code(), module)  # noqa: S102 (each agent has its own module state)
    with decimal.localcontext():
        kept = module["Keepsake"]()
        for place, series, ticket, *_ in trail:
            if series != "refused":
                kept.absorb(place, ticket)
        return kept.summary()


def runner(number, stops, places, sums):
    """The result of `runner.py`. Its effects are added to `sums`."""
    diary = 0
    for _ in range(stops):
        number = (number * 1103515245 + 12345) % 2147483648
        place = places[(number >> 8) % len(places)]
        sums[place] += number
        diary = zlib.crc32(place.encode(), diary)
    return diary
