#!/usr/bin/env python3
"""A plan while the cluster has nodes of release 0.4. Arguments name the cases to run.

WAYPOINT_0_4 names that release's binary.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import by_id, main, require, wait_until
from releases import unfinalized
from stage import run_cases

LINES = 50
# The plan's home drops its output after 4 MiB, which is 42 lines.
NIGHT = """
from waypoint import rebind, sleep

def plan(due):
    for number in range({lines}):
        place = "closed-depot" if number == 3 else "depot-1"
        yield {{"id": str(number), "place": place, "args": ["x" * 100_000]}}
        if number + 1 == {gate}:
            inventory = rebind("inventory")
            inventory.put("at the gate", 1)
            while not inventory.get("open"):
                sleep(0.2)

def main(order):
    pass
"""


def driver_dies(earlier_nodes, gate=LINES, is_finalized=False):
    """n0 leads depot-0, which keeps the schedules. It dies once it has seen the bad line, and the plan goes no further."""
    with unfinalized(3, 3, earlier_nodes) as stage:
        if is_finalized:
            stage.command("upgrade", "finalize", timeout_s=60)
        wait_until(lambda: stage.place_status()["depot-0"]["leader"] == "n0", "n0 leads", 60)
        (program := stage.folder / "night.py").write_text(NIGHT.format(lines=LINES, gate=gate))
        stage.command("schedule", "set", "night", program, "--cron=0 0 1 1 *")
        batch = stage.command("schedule", "run", "night", "--at=2020-01-01T00:00:00Z").strip()

        def tick():
            (run,) = json.loads(stage.command("schedule", "show", "night", "--json"))["runs"]
            return run

        def has_halted():
            run = tick()
            return run["error"] and (stage.dump("inventory", "depot-0") or run["status"] == "failed")

        wait_until(has_halted, "the plan is at its gate, or has been stopped", 60)
        stage.kill("n0")
        stage.load("inventory", [("depot-0", "open", 1)])
        told = stage.attempt("results", batch, "--check", timeout_s=60)
        wait_until(lambda: tick()["status"] != "running", "the tick ends", 60)
        run, launched = tick(), len(by_id(stage.attempt("results", batch).stdout))
        figure = (
            f"{launched} of {LINES} lines were launched, the tick is {run['status']}, "
            f"and `results --check` exited {told.returncode}"
        )
        require(told.returncode == 1 and run["status"] == "failed", figure)
        require("closed-depot" in run["error"], f"the tick's error is {run['error']!r}")
        require(launched == LINES - 1 or not is_finalized, figure)
        return figure


CASES = {
    "refused-line-and-an-earlier-driver": lambda: driver_dies(("n1", "n2")),
    "earlier-driver-takes-a-running-plan": lambda: driver_dies(("n1", "n2"), gate=10),
    "later-driver-control": lambda: driver_dies(()),
    "finalized-control": lambda: driver_dies((), is_finalized=True),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
