#!/usr/bin/env python3
"""A batch in which a tenth of the agents hit a bug, and are retried with corrected code.

WAYPOINT_BINARY=target/release/waypoint PYTHONPATH=python benches/repair.py --agents 100000 --kill

It times the retry, and checks that each effect happened exactly once.
"""

import argparse
import itertools
import os
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

from waypoint.client import Launch
from waypoint.testing import Cluster

STOPS = 3
SOURCE = """\
from waypoint import rebind, travel

ledger = rebind("inventory")

def book(number, stop):
    ledger.add(f"{number} {stop}", 1)
    if number % 20 == 1 and stop == 1: raise KeyError(number)  # bug

def main(number, route):
    for stop, depot in enumerate(route):
        travel(depot)
        book(number, stop)
        if number % 20 == 2 and stop == 2: raise ValueError(number)  # bug
    return number
"""


def repair(cluster: Cluster, program: Path, agents: int, kills: bool) -> None:
    client, places = cluster.client, cluster.places
    routes = (
        [places[(n // 20 + i) % len(places)] for i in range(STOPS + 1)] for n in range(agents)
    )
    launches = (Launch(str(n), route[0], [n, route[1:]]) for n, route in enumerate(routes))
    program.write_text(SOURCE)
    client.launch(program, "night", launches, on_failure="hold")
    print(dict(Counter(outcome.status for outcome in client.results("night"))), flush=True)

    program.write_text("".join(it for it in SOURCE.splitlines(keepends=True) if "# bug" not in it))
    command = [os.environ["WAYPOINT_BINARY"], "--cluster", str(cluster.directory)]
    victims, began = itertools.cycle(cluster.nodes), time.monotonic()
    code = ["--code", str(program), "--keep-values"]
    with subprocess.Popen([*command, "retry", "night", *code]) as retry:
        time.sleep(0.3 if kills else 0)
        for victim in itertools.islice(victims, 3 if kills else 0):
            print(
                "killing", victim.name, "during the retry" if retry.poll() is None else "after it"
            )
            victim.kill()
            victim.start()
            subprocess.run([*command, "status", "--wait-healthy"], capture_output=True, check=True)
    print(f"exit status {retry.returncode} after {time.monotonic() - began:.1f} s", flush=True)

    outcomes = client.results("night", expect=agents)
    assert all(outcome.check() == int(outcome.id) for outcome in outcomes)
    assert Counter(row.value for row in client.dump("inventory")) == {1: STOPS * agents}
    print(f"every effect happened once; checked after {time.monotonic() - began:.1f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--agents", type=int, default=100_000)
    parser.add_argument("--places", type=int, default=20)
    parser.add_argument("--kill", action="store_true", help="kill each node from the retry on")
    options = parser.parse_args()
    with (
        Cluster(nodes=3, places=options.places, timeout=600) as started,
        tempfile.TemporaryDirectory() as scratch,
    ):
        repair(started, Path(scratch, "night.py"), options.agents, options.kill)
