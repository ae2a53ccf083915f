"""Sellers raise a counter, and some never read the time. Sorted by their times, the counts that steps see never fall."""

from itertools import pairwise
from typing import Any

from trail import burn
from waypoint import now, rebind, sleep, spawn, travel

scratch = rebind("scratch")


def visitor(key: str, shop: str, other: str, visits: list[Any]) -> list[tuple[float, float, int]]:
    seen = []
    for is_away, pause, work, readings, action in visits:
        if is_away:
            travel(other)
            if action != "sell":
                now()
        travel(shop)
        if pause:
            sleep(pause)
        times = [now() for _ in range(0 if action == "sell" else readings)]
        count = scratch.get(key, 0) + (action != "audit")
        burn(work)
        if action != "audit":
            scratch.put(key, count)
        if times:
            seen.append((times[0], times[-1], count))
    return seen


def main(launch: str, shop: str, other: str, rounds: list[Any]) -> int:
    key = f"auditors {launch}"
    children = [spawn(visitor, key, shop, other, visits) for visits in rounds]
    seen = sorted(step for child in children for step in child.join())
    for earlier, later in pairwise(seen):
        assert earlier[1] < later[0] and earlier[2] <= later[2], f"{later} came after {earlier}"
    travel(shop)
    sales = scratch.get(key, 0)
    scratch.delete(key)
    return sales
