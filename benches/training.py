"""An agent that `optimise` trains the compiler on: it invoices parcels, with money and dates."""

from datetime import date, timedelta
from decimal import Decimal
from typing import Any

from waypoint import now, places, rebind, spawn, travel

LANES = 12
PARCELS = 120
OPENED = date(2025, 3, 1)

parcels = rebind("manifests", decimals=True)


def load(depot: str) -> None:
    travel(depot)
    for number in range(LANES * PARCELS):
        parcel = {
            "consignee": f"customer {number % 97}",
            "kilos": 1 + number % 40,
            "tariff": Decimal(150 + number * 7 % 4000) / 100,
            "due": (OPENED + timedelta(number % 500)).isoformat(),
            "invoices": 0,
        }
        parcels.put(f"lane-{number % LANES:02}/{number:05}", parcel)


def invoice(lane: int, today: date) -> dict[str, Any]:
    rows = parcels.scan(f"lane-{lane:02}/")
    owed = Decimal(0)
    overdue = 0
    for _, parcel in rows:
        owed += parcel["tariff"] * parcel["kilos"]
        overdue += date.fromisoformat(parcel["due"]) <= today
    for key, parcel in rows[::20]:
        parcel["invoices"] += 1
        parcels.put(key, parcel)
    return {"owed": str(owed.quantize(Decimal("0.01"))), "overdue": overdue, "at": now()}


def tour(number: int, depots: list[str]) -> int:
    invoices = []
    for stop in range(40):
        travel(depots[(number + stop * stop) % len(depots)])
        invoices.append(invoice((number + stop) % LANES, OPENED + timedelta(number)))
    return sum(each["overdue"] for each in invoices)


def main() -> int:
    depots = places()[:40]
    for child in [spawn(load, depot) for depot in depots]:
        child.join()
    return sum(child.join() for child in [spawn(tour, n, depots) for n in range(400)])
