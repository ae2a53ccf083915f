#!/usr/bin/env python3
"""Times one owner's tours alone, and then beside another owner whose agents never rest.

    benches/neighbours.py
    benches/neighbours.py --nodes 16 loop hoard

Each kind of neighbour gets a new cluster on this machine. Every tour's answer is checked.
"""

import argparse
import json
import random
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

STOPS = 34
TOUR = """
from waypoint import here, rebind, travel
stock = rebind("inventory")
def main(key, route):
    cargo, seen = bytes(4096), []
    for place in route:
        travel(place)
        stock.add(key, 1)
        seen.append(here())
    return seen == route and len(cargo) == 4096
"""
NEIGHBOUR = """
import random
from waypoint import rebind, sleep
stock = rebind("inventory")
def main(turns, key, first_bytes, more_bytes):
    hoard = [random.randbytes(first_bytes)]
    while True:
        total = stock.get(key, 0) if key else 0
        for _ in range(turns):
            total = (total * 48271 + 11) % 2147483647
        if key:
            stock.put(key, total)
        if more_bytes:
            hoard[1:] = hoard[1:][-20:] + [random.randbytes(more_bytes)]
        sleep(0)
"""
# The agents at each place, and their arguments.
KINDS: dict[str, tuple[int, list[Any]]] = {
    "spin": (10, [1000, None, 0, 0]),
    "loop": (4, [200_000, None, 0, 0]),
    "grind": (2, [10_000_000, None, 0, 0]),
    "conflict": (4, [50_000, "hot", 0, 0]),
    "hoard": (1, [0, None, 1_000_000, 100_000]),
}


class Owner:
    def __init__(self, cluster: Path, name: str, source: str) -> None:
        token = waypoint("token", "create", name, "--cluster", cluster).strip()
        self.flags = ["--cluster", str(cluster), "--token", token]
        self.program = cluster.parent / f"{name}.py"
        self.program.write_text(source)

    def launch(self, batch: str, launches: list[tuple[str, list[Any]]]) -> None:
        lines = (
            json.dumps({"id": str(number), "place": place, "args": arguments}) + "\n"
            for number, (place, arguments) in enumerate(launches)
        )
        waypoint("launch", self.program, "--batch", batch, *self.flags, stdin="".join(lines))

    def time_tours(self, batch: str, places: list[str]) -> float:
        routes = [random.sample(places, STOPS + 1) for _ in range(options.agents)]
        began = time.monotonic()
        self.launch(batch, [(it[0], [f"sku-{random.randrange(100)}", it[1:]]) for it in routes])
        lines = waypoint("results", batch, "--wait", *self.flags).splitlines()
        seconds = time.monotonic() - began
        assert [json.loads(it).get("result") for it in lines] == [True] * len(routes), lines[:3]
        return seconds


def waypoint(*words: object, stdin: str = "") -> str:
    command = [options.binary, *map(str, words)]
    ran = subprocess.run(
        command, input=stdin, capture_output=True, text=True, check=False, timeout=options.patience
    )
    if ran.returncode:
        raise SystemExit(f"{words[0]} failed: {ran.stderr[-1000:]}")
    return ran.stdout


def measure(kind: str, cluster: Path) -> str:
    places = [f"depot-{number}" for number in range(options.places)]
    row = json.dumps({"place": places[0], "key": "hot", "value": 0})
    waypoint("table", "load", "inventory", "--cluster", cluster, stdin=row)
    ann, bob = Owner(cluster, "ann", TOUR), Owner(cluster, "bob", NEIGHBOUR)
    alone = min(ann.time_tours(batch, places) for batch in ["cold", "warm"])
    count, arguments = KINDS[kind]
    bob.launch("busy", [(place, arguments) for place in places * count])
    time.sleep(2)
    try:
        beside = ann.time_tours("beside", places)
    except subprocess.TimeoutExpired:
        return f"{alone:.1f} s alone, over {options.patience} s beside it"
    return f"{alone:.1f} s alone, {beside:.1f} s beside it: {alone / beside:.0%} of the rate"


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("kinds", nargs="*", default=list(KINDS), help=", ".join(KINDS))
parser.add_argument("--binary", default="target/release/waypoint")
parser.add_argument("--nodes", type=int, default=3)
parser.add_argument("--places", type=int, default=600)
parser.add_argument("--agents", type=int, default=4000)
parser.add_argument("--base-port", type=int, default=7400)
parser.add_argument("--patience", type=int, default=60, help="seconds for each command")
options = parser.parse_args()

for name in options.kinds:
    with tempfile.TemporaryDirectory() as root:
        directory = Path(root) / "cluster"
        size = ["--nodes", options.nodes, "--places", options.places]
        try:
            waypoint("cluster", "up", directory, *size, "--base-port", options.base_port)
            print(f"{name}: {measure(name, directory)}", flush=True)
        finally:
            subprocess.run(f"cat {directory}/n0.log {directory}/*/n0.log 2>/dev/null | grep DIAG | cut -d. -f1 | tr -d \\| | sed -E 's,DIAG|agent [0-9]+|state [0-9]+|snap 0|led [0-9]+,,g; s,([a-z]) ,\\1,g; s, +, ,g' | tail -n +4 | head -17", shell=True)
            waypoint("cluster", "down", directory)
