"""The reconciliation agent, with a partner that it consults at every depot.

The partner stays where the two began, and keeps a running total of what the traveller reports. It
never needs to know where the traveller is: a handle works wherever its agent has gone.

    waypoint night --talk    launches thousands of these and checks every answer
"""

import json
from hashlib import sha256

from reconcile import VERSION, amend, manifest, random_bytes
from waypoint import here, me, now, rebind, receive, send, spawn, travel

inventory = rebind("inventory")


def keep_total(traveller, visits):
    total = 0
    for _ in range(visits):
        total += receive()
        send(traveller, total)


def main(route, shape, size, seed):
    """The arguments are those of `reconcile.py`."""
    cargo = random_bytes(seed, size) if shape == "blob" else manifest(seed, size)
    partner = spawn(keep_total, me(), len(route))
    findings = []
    totals = []
    hop_times_us = []
    talk_times_us = []
    started = now()

    while route:
        depot, sku, correction = route.pop(0)
        left = now()
        travel(depot)
        arrived = now()
        hop_times_us.append(round((arrived - left) * 1e6))

        row = inventory.get(sku)
        inventory.put(sku, {"qty": row["qty"] + correction, "rev": row["rev"] + 1})
        findings.append((here(), sku, row["qty"], row["rev"]))
        if shape == "records":
            amend(cargo, len(findings), correction)

        send(partner, row["qty"])
        totals.append(receive())
        talk_times_us.append(round((now() - arrived) * 1e6))

    content = cargo if shape == "blob" else json.dumps(cargo).encode()
    return {
        "version": VERSION,
        "findings": findings,
        "totals": totals,
        "digest": sha256(content).hexdigest(),
        "started": started,
        "hop_times_us": hop_times_us,
        "talk_times_us": talk_times_us,
    }
