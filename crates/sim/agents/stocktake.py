"""Counters work on the same few aisles at once, in steps that run side by side.

A count scans an aisle, adds a row whose number follows from what it saw, and moves a unit of stock
to that row from another aisle. So steps that are not isolated give a number twice, or change the
total. A porter writes in the same aisles from afar, and an auditor only reads.
"""

from typing import Any

from waypoint import rebind, resource, sleep, spawn, travel

from trail import burn

scratch = rebind("scratch")


def count(prefix: str, aisle: int, other: int, work: int, is_paged: bool) -> tuple[int, int]:
    shelf = f"{prefix}{aisle}/"
    rows = scratch.scan(shelf, limit=2) if is_paged else []
    rows += scratch.scan(shelf, after=rows[-1][0] if rows else None)
    burn(work + 2000)
    number = sum(key.startswith(shelf + "row") for key, _ in rows)
    scratch.put(f"{shelf}row{number}", 1)
    scratch.put(f"{prefix}{other}/debt", scratch.get(f"{prefix}{other}/debt", 0) - 1)
    # It takes what the porter has brought, so a delivery that it failed to see would be lost.
    scratch.delete(shelf + "parcels")
    return number, dict(rows).get(shelf + "parcels", 0)


def counter(prefix: str, place: str, visits: list[Any]) -> list[tuple[int, int, int]]:
    seen = []
    for aisle, other, work, is_paged in visits:
        travel(place)
        seen.append((aisle, *count(prefix, aisle, other, work, is_paged)))
    return seen


def porter(prefix: str, table: Any, place: str, aisles: list[int]) -> None:
    travel(place)
    for aisle in aisles:
        table.add(f"{prefix}{aisle}/parcels", 1)


def stock_in(shelf: str) -> int:
    return sum(value for key, value in scratch.scan(shelf) if not key.endswith("parcels"))


def auditor(prefix: str, aisles: int, works: list[int]) -> None:
    for work in works:
        total = 0
        for aisle in range(aisles):
            total += stock_in(f"{prefix}{aisle}/")
            burn(work)
        assert total == 0, "saw a part of another step"
        sleep(0.001)


def main(
    launch: str, places: list[str], aisles: int, rounds: list[Any], deliveries: list[int]
) -> int:
    prefix = f"stocktake {launch} "
    travel(places[0])
    counters = [spawn(counter, prefix, places[0], visits) for visits in rounds]
    others = [
        spawn(porter, prefix, resource("scratch"), places[1], deliveries),
        spawn(auditor, prefix, aisles, [min(visit[2], 40_000) for visit in rounds[0]]),
    ]
    seen = [each for handle in counters for each in handle.join()]
    for handle in others:
        handle.join()
    for aisle in range(aisles):
        numbers = sorted(number for at, number, _ in seen if at == aisle)
        assert numbers == list(range(len(numbers))), "two steps saw the same rows"
    left = sum(scratch.get(f"{prefix}{aisle}/parcels", 0) for aisle in range(aisles))
    assert left + sum(taken for _, _, taken in seen) == len(deliveries), "a write was lost"
    assert stock_in(prefix) == 0, "a write was lost"
    for key, _ in scratch.scan(prefix):
        scratch.delete(key)
    return len(seen)
