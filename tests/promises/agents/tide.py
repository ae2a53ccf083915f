"""Keeps a table that nobody else uses just about `level` bytes, so that it passes that size at every step.

It mirrors the rows in a dict, and raises as soon as the table differs.
"""

from decimal import Decimal
from random import Random

from waypoint import resource, sleep

WAVE_BYTES = 40_000
KEYS = 80


def draw_value(rng):
    price = Decimal(rng.randrange(-(10**6), 10 ** rng.choice([3, 6, 25]))).scaleb(-2)
    row = {"qty": rng.randrange(-5, 300), "price": price, "day": f"2031-03-{rng.randint(10, 28)}"}
    odd = [None, "é\n", [price, 2**70], {"price": price, "qty": True}, row | {"tags": {"a": []}}]
    return row if rng.random() < 0.8 else rng.choice(odd)


def compare(found, mirrored):
    if repr(found) != repr(mirrored):
        raise AssertionError(f"{len(found)} rows, not {len(mirrored)}: {found[:3]}, {mirrored[:3]}")


def main(table_name, seed, level, steps):
    table, rng, mirror = resource(table_name, decimals=True), Random(seed), {}
    table.put("sea", rng.randbytes((level - WAVE_BYTES * 3 // 4) // 2).hex())
    for step in range(steps):
        for _ in range(3 if step else KEYS):
            key = f"row/{rng.randrange(KEYS):02}"
            compare([table.get(key, 0)], [mirror.get(key, 0)])
            if rng.random() < 0.25:
                mirror.pop(key, None)
                table.delete(key)
            else:
                mirror[key] = draw_value(rng)
                table.put(key, mirror[key])
        if step % 2:
            table.delete("wave")
        else:
            table.put("wave", rng.randbytes(WAVE_BYTES // 2).hex())
        prefix = f"row/{rng.randrange(KEYS // 10)}"
        compare(table.scan(prefix), sorted(it for it in mirror.items() if it[0].startswith(prefix)))
        sleep(0.02)
    return repr(sorted(mirror.items()))
