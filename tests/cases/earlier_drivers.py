#!/usr/bin/env python3
"""A plan while the cluster has nodes of release 0.4. Arguments name the cases to run.

WAYPOINT_0_4 names that release's binary.
"""

import json
import os
import sys
from pathlib import Path
from unittest import mock

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import binary, by_id, main, require, wait_until
from stage import Stage, run_cases
from stored_plans import release_0_4

LINES = 50
# The plan's home drops its output after 4 MiB, and so before the gate.
NIGHT = f"""
from waypoint import rebind, sleep

def plan(due):
    for number in range({LINES}):
        place = "closed-depot" if number == 3 else "depot-1"
        yield {{"id": str(number), "place": place, "args": ["x" * 100_000]}}
    inventory = rebind("inventory")
    inventory.put("at the gate", 1)
    while not inventory.get("open"):
        sleep(0.2)

def main(order):
    pass
"""


def running(release):
    return mock.patch.dict(os.environ, WAYPOINT=str(release))


def replace(stage, node, release):
    stage.terminate(node)
    with running(release):
        stage.heal()


def driver_dies(release_of_the_others):
    """n0 is the first node to be upgraded, and leads depot-0, which keeps the schedules."""
    new = binary()
    with running(release_0_4()), Stage(3, 3) as stage, running(new):
        replace(stage, "n0", new)
        for node in ("n1", "n2"):
            replace(stage, node, release_of_the_others)
        wait_until(lambda: stage.place_status()["depot-0"]["leader"] == "n0", "n0 leads", 60)
        (program := stage.folder / "night.py").write_text(NIGHT)
        stage.command("schedule", "set", "night", program, "--cron=0 0 1 1 *")
        batch = stage.command("schedule", "run", "night", "--at=2020-01-01T00:00:00Z").strip()
        wait_until(lambda: stage.dump("inventory", "depot-0"), "the plan is at its gate", 60)
        stage.kill("n0")
        stage.load("inventory", [("depot-0", "open", 1)])
        told = stage.attempt("results", batch, "--check", timeout_s=60)
        (run,) = json.loads(stage.command("schedule", "show", "night", "--json"))["runs"]
        figure = (
            f"{len(by_id(told.stdout))} of {LINES} lines were launched, the tick is {run['status']}, "
            f"and `results --check` exited {told.returncode}"
        )
        require(told.returncode == 1 and run["status"] == "failed", figure)
        return figure


CASES = {
    "refused-line-and-an-earlier-driver": lambda: driver_dies(release_0_4()),
    "later-driver-control": lambda: driver_dies(binary()),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
