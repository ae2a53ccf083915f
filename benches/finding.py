#!/usr/bin/env python3
"""Times `waypoint list` over one large batch: finding ten launches by a label, and the first line of the whole list.

    benches/finding.py [--launches 2000000] [--places 600] [--nodes 3]
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

WAYPOINT = os.environ.get("WAYPOINT", "target/release/waypoint")
WANTED = 10
REPEATS = 3


def cpu_seconds(directory: Path) -> float:
    stats = (Path(f"/proc/{int(pid.read_text())}/stat") for pid in directory.glob("*.pid"))
    return sum(int(field) for stat in stats for field in stat.read_text().split()[13:15]) / os.sysconf("SC_CLK_TCK")


def measure(scratch: Path, launches: int, places: int) -> None:
    directory, job, lines = scratch / "cluster", scratch / "job.py", scratch / "lines"
    command = [WAYPOINT, "--cluster", str(directory)]
    job.write_text("def main(number):\n    return {'number': number, 'note': 'counted ' * 40}\n")
    with lines.open("w") as file:
        for number in range(launches):
            labels = {"customer": f"c{number % (launches // WANTED)}", "kind": "count"}
            print(json.dumps({"id": number, "place": f"depot-{number % places}", "args": [number], "labels": labels}), file=file)
    with lines.open() as file:
        subprocess.run([*command, "launch", job, "--batch", "b"], stdin=file, stdout=subprocess.DEVNULL, check=True)
    subprocess.run([*command, "results", "b", "--wait", "--check"], stdout=subprocess.DEVNULL, check=True)
    for filters, count in [(["--label", "customer=c7"], WANTED), ([], launches)] * REPEATS:
        started, used = time.monotonic(), cpu_seconds(directory)
        with subprocess.Popen([*command, "list", "--json", *filters], stdout=subprocess.PIPE) as listing:
            assert listing.stdout
            first, first_seconds = listing.stdout.readline(), time.monotonic() - started
            found = [first, *listing.stdout]
        seconds, used = time.monotonic() - started, cpu_seconds(directory) - used
        assert listing.returncode == 0 and len(found) == len(set(found)) == count
        print(f"{count} of {launches}: first line {first_seconds:.2f} s, all {seconds:.2f} s, nodes' CPU {used:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in [("launches", 2_000_000), ("places", 600), ("nodes", 3)]:
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        shape = [f"--nodes={options.nodes}", f"--places={options.places}"]
        subprocess.run([WAYPOINT, "cluster", "up", f"{scratch}/cluster", *shape], stdout=subprocess.DEVNULL, check=True)
        try:
            measure(Path(scratch), options.launches, options.places)
        finally:
            subprocess.run([WAYPOINT, "cluster", "down", f"{scratch}/cluster"], stdout=subprocess.DEVNULL, check=True)


if __name__ == "__main__":
    main()
