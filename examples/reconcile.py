"""A reconciliation agent: visits depots, corrects a count at each, and reports what it saw.

It carries a cargo all the way, either random bytes or manifest lines. The cargo is made from a seed
at the first place, so a launch is small, and its digest in the result shows that it arrived whole.

    waypoint night    launches thousands of these and checks every answer
"""

import json
from hashlib import sha256

from waypoint import here, now, rebind, travel

VERSION = 1  # `waypoint night --release` changes this while the night runs
LINE_BYTES = 80
BLOCK_BYTES = 512
BLOCK_MASK = (1 << 8 * BLOCK_BYTES) - 1
MULTIPLIER = 0xD1342543DE82EF95

inventory = rebind("inventory")  # always the table of the place we are at


def main(route, shape, size, seed):
    """`route` is [[depot, sku, correction], ...]. The cargo is `size` bytes of the given `shape`."""
    cargo = random_bytes(seed, size) if shape == "blob" else manifest(seed, size)
    findings = []
    hop_times_us = []
    started = now()

    while route:
        depot, sku, correction = route.pop(0)
        left = now()
        travel(depot)
        hop_times_us.append(round((now() - left) * 1e6))

        # No wait comes between the read and the write, so nobody else can either.
        row = inventory.get(sku)
        inventory.put(sku, {"qty": row["qty"] + correction, "rev": row["rev"] + 1})
        findings.append((here(), sku, row["qty"], row["rev"]))
        if shape == "records":
            amend(cargo, len(findings), correction)

    content = cargo if shape == "blob" else json.dumps(cargo).encode()
    return {
        "version": VERSION,
        "findings": findings,
        "digest": sha256(content).hexdigest(),
        "started": started,
        "hop_times_us": hop_times_us,
    }


def random_bytes(seed, size):
    """A very wide congruential generator: quick, incompressible, and repeatable from the seed."""
    digests = [sha256(f"{seed}/{part}".encode()).digest() for part in range(BLOCK_BYTES // 32)]
    state = int.from_bytes(b"".join(digests), "little")
    blocks = []
    for _ in range(size // BLOCK_BYTES + 1):
        state = (state * MULTIPLIER + 1) & BLOCK_MASK
        blocks.append(state.to_bytes(BLOCK_BYTES, "little"))
    return b"".join(blocks)[:size]


def manifest(seed, size):
    data = random_bytes(seed, 32 * max(3, size // LINE_BYTES))
    digits = data.hex()
    return [
        {
            "item": digits[at : at + 16],
            "shipper": digits[at + 16 : at + 32],
            "consignee": digits[at + 32 : at + 48],
            "weight": data[at // 2 + 30],
            "count": data[at // 2 + 31],
            "checked": 0,
        }
        for at in range(0, len(digits), 64)
    ]


def amend(lines, visit, correction):
    """Changes three lines, a third of the manifest apart."""
    for third in range(3):
        line = lines[(visit * 7919 + third * len(lines) // 3) % len(lines)]
        line["count"] += correction
        line["checked"] = visit
