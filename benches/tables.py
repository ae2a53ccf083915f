#!/usr/bin/env python3
"""Times loads and dumps of a table, by the command and by the Python client, on three local nodes.
It then deletes every row, and watches the disk.

WAYPOINT_BINARY=target/release/waypoint PYTHONPATH=python benches/tables.py --rows 2000000
"""

import argparse
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from waypoint.client import Launch
from waypoint.testing import Cluster

SHRINKING_SECONDS_MAX = 90
DELETER = """\
from waypoint import rebind, sleep

table = rebind("inventory")

def main():
    while rows := table.scan("", limit=1000):
        for key, _ in rows:
            table.delete(key)
        sleep(0)
"""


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


def delete_and_watch_disk(cluster: Cluster, count: int) -> None:
    def stored_kib() -> int:
        stores = Path(cluster.directory).glob("*/store")
        sizes = subprocess.run(["du", "-sck", *stores], capture_output=True, check=False)
        return int(sizes.stdout.split()[-2])

    client, before = cluster.client, stored_kib()
    client.drop_table("lines", force=True)
    with tempfile.TemporaryDirectory() as scratch, timed("delete by agents", count):
        program = Path(scratch, "deleter.py")
        program.write_text(DELETER)
        client.launch(program, "deleters", (Launch(it, it, []) for it in cluster.places))
        assert all(outcome.check() is None for outcome in client.results("deleters"))
    assert client.tables()["inventory"] == 0
    began = time.monotonic()
    while stored_kib() > before / 20 and time.monotonic() < began + SHRINKING_SECONDS_MAX:
        time.sleep(0.5)
    print(
        f"the stores: {before:,} KiB, and {stored_kib():,} after {time.monotonic() - began:.0f} s"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--places", type=int, default=20)
    options = parser.parse_args()
    with Cluster(nodes=3, places=options.places, timeout=600) as started:
        measure(started, options.rows)
        delete_and_watch_disk(started, options.rows)
