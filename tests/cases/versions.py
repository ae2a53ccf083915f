#!/usr/bin/env python3
"""Many live versions of one small program, on hosts of 1 GiB. Arguments name the cases to run."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))
os.environ.setdefault("HOST_MB", "1074")

from harness import last_line, main, require, to_lines
from runaway import Hosts, pretend_a_small_host
from stage import run_cases

LAUNCHES = 60
PROGRAM = """
import csv, datetime, decimal, json, re
from waypoint import receive
VERSION = {}
def main():
    return receive()
"""


def waiting_launches(versions):
    with Hosts() as cluster:
        program = cluster.folder / "approval.py"
        for day in range(LAUNCHES):
            program.write_text(PROGRAM.format(day % versions))
            line = to_lines([{"id": "a", "place": cluster.places[day % len(cluster.places)]}])
            done = cluster.attempt("launch", program, "--batch", f"day-{day}", stdin=line, timeout_s=30)
            require(done.returncode == 0, f"only {day} of {LAUNCHES} launches were taken: {last_line(done.stderr)}")
        require(not cluster.killed, f"nodes were killed for memory: {cluster.killed}")
        return f"all {LAUNCHES} launches were taken"


CASES = {
    "sixty-versions": lambda: waiting_launches(LAUNCHES),
    "one-version": lambda: waiting_launches(1),
}

if __name__ == "__main__":
    pretend_a_small_host()
    main(lambda: run_cases(CASES))
