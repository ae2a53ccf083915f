#!/usr/bin/env python3
"""Times loads and dumps of a table, by the command and by the Python client, on three local nodes.

WAYPOINT_BINARY=target/release/waypoint PYTHONPATH=python benches/tables.py --rows 2000000
"""

import argparse
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager

from waypoint.testing import Cluster


@contextmanager
def timed(what: str, rows: int) -> Iterator[None]:
    began = time.monotonic()
    yield
    print(f"{what}: {rows / (time.monotonic() - began):,.0f} rows/s", flush=True)


def measure(cluster: Cluster, count: int) -> None:
    client, places = cluster.client, cluster.places
    command = [os.environ["WAYPOINT_BINARY"], "--cluster", str(cluster.directory), "table"]
    rows = [
        (places[n % len(places)], f"sku-{n:09}", {"qty": n % 97, "name": f"part {n}"})
        for n in range(count)
    ]
    with timed("Python load", count):
        client.load("inventory", rows)
    del rows
    with timed("Python dump", count):
        assert sum(1 for _ in client.dump("inventory")) == count
    for name, flags, numbers in [("lines", [], []), ("csv", ["--csv"], ["--numbers", "qty"])]:
        client.create_table(name)
        with tempfile.TemporaryFile() as file:
            with timed(f"{name} dump", count):
                subprocess.run([*command, "dump", "inventory", *flags], stdout=file, check=True)
            file.seek(0)
            with timed(f"{name} load", count):
                subprocess.run([*command, "load", name, *flags, *numbers], stdin=file, check=True)
        assert client.tables()[name] == count
    with timed("drop", count):
        client.drop_table("csv", force=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--places", type=int, default=20)
    options = parser.parse_args()
    with Cluster(nodes=3, places=options.places, timeout=600) as started:
        measure(started, options.rows)
