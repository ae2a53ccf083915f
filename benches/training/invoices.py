"""Invoices the parcels of a few lanes, with money and dates. It trains the path through tables."""

from datetime import date, timedelta
from decimal import Decimal
from typing import Any

from waypoint import now, rebind, travel

OPENED = date(2025, 3, 1)

parcels = rebind("manifests", decimals=True)


def invoice(lane: str, today: date) -> dict[str, Any]:
    rows = parcels.scan(lane)
    owed = Decimal(0)
    overdue = 0
    for _, parcel in rows:
        owed += parcel["tariff"] * parcel["kilos"]
        if parcel["invoices"]:
            overdue += date.fromisoformat(parcel["due"]) <= today
    for key, parcel in rows[::16]:
        parcel["invoices"] += 1
        parcels.put(key, parcel)
    return {"owed": str(owed.quantize(Decimal("0.01"))), "overdue": overdue, "at": now()}


def main(stops: list[list[str]], day: int, terms: str) -> list[Any]:
    invoices = []
    for place, lane in stops:
        travel(place)
        invoices.append(invoice(lane, OPENED + timedelta(day)))
    return [len(terms), invoices]
