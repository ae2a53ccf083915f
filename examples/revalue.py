"""A reconciliation agent whose visits do real work: each values an aisle, and corrects ten rows.

    waypoint night --visit money    launches thousands of these and checks every answer
"""

# mypy: allow-untyped-calls

import json
from datetime import date
from hashlib import sha256
from typing import Any

from reconcile import VERSION, amend, manifest, random_bytes
from waypoint import here, now, rebind, travel

CORRECTED_ROWS = 10
CUT_OFF = date(2026, 1, 1)

Rows = list[tuple[str, Any]]

stock = rebind("stock", decimals=True)  # so a price of 19.90 is a Decimal


def main(route: list[Any], shape: str, size: int, seed: str, visit: str) -> dict[str, Any]:
    """`route` is [[depot, aisle, correction, row, turns], ...]. `visit` is the kind of work."""
    cargo = random_bytes(seed, size) if shape == "blob" else manifest(seed, size)
    findings = []
    hop_times_us = []
    old_lots = audit = 0
    started = now()

    while route:
        depot, aisle, correction, row, turns = route.pop(0)
        left = now()
        travel(depot)
        hop_times_us.append(round((now() - left) * 1e6))

        # No wait comes between the reads and the writes, so nobody else can either.
        if visit == "plain":
            key = f"{aisle}{row:03}"
            rows = [(key, stock.get(key))]
            worth, chosen = rows[0][1]["qty"], rows
        else:
            rows = stock.scan(aisle)
            worth, old = value_as_money(rows) if visit == "money" else (value_in_cents(rows), 0)
            old_lots += old
            chosen = rows[:1] + rows[row : row + CORRECTED_ROWS - 1]
        findings.append((here(), aisle, worth, rows[0][1]["rev"]))
        audit = compute(audit, turns)
        correct(chosen, correction)
        del rows, chosen  # or the agent would carry them
        if shape == "records":
            amend(cargo, len(findings), correction)

    content = cargo if shape == "blob" else json.dumps(cargo).encode()
    return {
        "version": VERSION,
        "findings": findings,
        "old_lots": old_lots,
        "audit": audit,
        "digest": sha256(content).hexdigest(),
        "started": started,
        "hop_times_us": hop_times_us,
    }


def value_in_cents(rows: Rows) -> int:
    worth = 0
    for _, item in rows:
        worth += item["qty"] * item["price"]
    return worth


def value_as_money(rows: Rows) -> tuple[int, int]:
    """The aisle's worth in cents, and how many of its lots came before the cut-off."""
    worth = old = 0
    for _, item in rows:
        worth += item["qty"] * item["price"]
        if date.fromisoformat(item["date"]) < CUT_OFF:
            old += 1
    return int(worth * 100), old


def compute(audit: int, turns: int) -> int:
    """Stands for a forecast, or any other arithmetic."""
    for _ in range(turns):
        audit = (audit * 48271 + 11) % 2147483647
    return audit


def correct(rows: Rows, correction: int) -> None:
    for key, item in rows:
        item["qty"] += correction
        item["rev"] += 1
        stock.put(key, item)
