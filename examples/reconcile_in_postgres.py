"""The agent of `reconcile.py`, for depots whose inventories are in PostgreSQL.

    waypoint night --postgres    launches thousands of these and checks every answer
"""

# mypy: allow-untyped-calls

import json
from hashlib import sha256
from typing import Any

from reconcile import VERSION, amend, manifest, random_bytes
from waypoint import now, rebind, travel

db = rebind("night_db")  # always the database of the place we are at

READ = "select qty, rev from waypoint_night.stock where depot = $1 and sku = $2 for update"
WRITE = "update waypoint_night.stock set qty = $3, rev = $4 where depot = $1 and sku = $2"
RECORD = "insert into waypoint_night.ledger values ($1, $2, $3, $4)"


def main(route: list[Any], shape: str, size: int, seed: int) -> dict[str, object]:
    cargo = random_bytes(seed, size) if shape == "blob" else manifest(seed, size)
    findings = []
    hop_times_us = []
    transaction_times_us = []
    started = now()

    while route:
        depot, sku, correction = route.pop(0)
        left = now()
        travel(depot)
        arrived = now()
        hop_times_us.append(round((arrived - left) * 1e6))

        with db.transaction("read committed"):
            [row] = db.query(READ, depot, sku)
            db.execute(WRITE, depot, sku, row["qty"] + correction, row["rev"] + 1)
            db.execute(RECORD, depot, sku, row["rev"], correction)
            findings.append((depot, sku, row["qty"], row["rev"]))  # once, however often it is tried
        transaction_times_us.append(round((now() - arrived) * 1e6))
        if shape == "records":
            amend(cargo, len(findings), correction)

    content = cargo if shape == "blob" else json.dumps(cargo).encode()
    return {
        "version": VERSION,
        "findings": findings,
        "digest": sha256(content).hexdigest(),
        "started": started,
        "hop_times_us": hop_times_us,
        "transaction_times_us": transaction_times_us,
    }
