#!/usr/bin/env python3
"""Times a parent that joins its children, at its home and away from it, on three local nodes.

WAYPOINT_BINARY=target/release/waypoint PYTHONPATH=python benches/joins.py 10000 100000
"""

import argparse
import tempfile
from pathlib import Path

from waypoint.testing import Cluster

SOURCE = """\
from waypoint import now, sleep, spawn, travel

def main(count, place):
    began = now()
    children = [spawn(abs, -number) for number in range(count)]
    travel(place)
    spawned = now()
    assert [child.join() for child in children] == list(range(count))
    sleep(0)
    return spawned - began, now() - spawned
"""

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("counts", type=int, nargs="+")
    options = parser.parse_args()
    with Cluster(nodes=3, places=2, timeout=600) as cluster, tempfile.TemporaryDirectory() as root:
        program = Path(root, "parent.py")
        program.write_text(SOURCE)
        for count in options.counts:
            for where, place in zip(["at home", "away"], cluster.places):
                spawning, joining = cluster.run(program, count, place)
                print(f"{count} {where}: {spawning:.2f} s to spawn, {joining:.2f} s to join")
