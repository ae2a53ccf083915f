"""Gives the cluster in WAYPOINT_CLUSTER the work that `optimise` trains the compiler on.

    drive.py rows    prints the parcels, as `waypoint table load` takes them
    drive.py work    launches the agents beside some desk work, and reads their results

None of this is a program that docs/performance.md times.
"""

import json
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import date, timedelta
from pathlib import Path
from random import Random
from threading import Event
from typing import Any

from waypoint.client import Client, ConditionFailed, Launch, Operation

HERE = Path(__file__).parent
LANES = 80
DESKS = 6


def parcels_in(lane: int) -> int:
    return 20 + lane * 37 % 260


def print_rows(places: list[str]) -> None:
    draw = Random(1)
    for place in places:
        for lane in range(LANES):
            for number in range(parcels_in(lane)):
                parcel = {
                    "consignee": f"customer {draw.randrange(5000)}",
                    "kilos": draw.randrange(1, 900),
                    "tariff": draw.randrange(150, 90_000) / 100,
                    "due": (date(2025, 3, 1) + timedelta(draw.randrange(500))).isoformat(),
                    "invoices": 0,
                }
                key = f"lane-{lane:03}/{number:05}"
                print(json.dumps({"place": place, "key": key, "value": parcel}))


def serve_desk(client: Client, places: list[str], seed: int, closed: Event) -> None:
    draw = Random(seed)
    while not closed.is_set():
        place = draw.choice(places)
        parcel = client.table(place, "manifests").get(f"lane-{draw.randrange(LANES):03}/00007")
        if parcel["kilos"] % 4 == 0:
            try:
                client.table(place, "desks").transact(Operation.add("credit", 1, max=20))
            except ConditionFailed:
                client.table(place, "desks").put("credit", 0)


def work(client: Client, places: list[str]) -> None:
    draw = Random(2)
    weights = [1 / (rank + 3) for rank in range(len(places))]

    def route(stops: int) -> list[str]:
        return draw.choices(places, weights, k=stops)

    def batch(name: str, program: str, count: int, arguments: Callable[[], list[Any]]) -> None:
        launches = [Launch(f"{name}-{n}", route(1)[0], arguments()) for n in range(count)]
        client.launch(HERE / program, name, launches)
        for outcome in client.results(name, expect=count):
            outcome.check()
        client.forget(name)

    def tour() -> list[Any]:
        stops = [[place, f"lane-{draw.randrange(LANES):03}/"] for place in route(24)]
        return [stops, draw.randrange(500), draw.randbytes(draw.randrange(9000)).hex()]

    def courier(stops: int, scan: int, lines: int, signed: bool = False) -> list[Any]:
        return [route(stops), draw.randrange(scan), draw.randint(0, lines), signed, 0]

    closed = Event()
    with ThreadPoolExecutor(DESKS) as pool:
        desks = [pool.submit(serve_desk, client, places, seed, closed) for seed in range(DESKS)]
        try:
            batch("invoices", "invoices.py", 5000, tour)
            batch("light", "couriers.py", 4000, lambda: courier(28, 12_000, 0))
            batch("heavy", "couriers.py", 150, lambda: courier(12, 1_500_000, 0))
            batch("dockets", "couriers.py", 800, lambda: courier(20, 100, 120, signed=True))
            batch("paused", "couriers.py", 20_000, lambda: [route(1), 3000, 0, False, 3])
            batch("empty", "couriers.py", 30_000, lambda: courier(0, 1, 0))
        finally:
            closed.set()
        for desk in desks:
            desk.result()


def main() -> None:
    client = Client()
    match sys.argv[1:]:
        case ["rows"]:
            print_rows(client.places())
        case ["work"]:
            work(client, client.places())
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
