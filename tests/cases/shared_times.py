#!/usr/bin/env python3
"""Agents stamp events after a hop, and store them after a wait. Arguments name the cases to run. They need `cc`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require, wait_until
from known import shim
from stage import Stage, run_cases

AGENTS = 50
PROGRAM = """
from waypoint import now, rebind, sleep, spawn, travel
log = rebind("manifests")

def inspect(number, events):
    began = now()
    travel("depot-0")
    stamps = [now() for _ in range(events)]
    sleep(0)
    for stamp in stamps:
        log.put(f"{stamp:.6f}", [number, began])

def main(agents, events):
    for child in [spawn(inspect, number, events) for number in range(agents)]:
        child.join()
"""


def skew_depot_1(stage, ahead_s):
    stage.environment["n1"] = {
        "LD_PRELOAD": shim(stage.folder, "-DCLOCK"),
        "CLOCK_AHEAD_S": str(ahead_s),
    }
    stage.terminate("n1")
    stage.heal()
    wait_until(
        lambda: [it["leader"] for it in stage.status()["places"]] == ["n0", "n1"],
        "n1 leads depot-1",
        90,
    )


def every_row_is_kept(ahead_s, events):
    with Stage(3, 2) as stage:
        skew_depot_1(stage, ahead_s)
        (program := stage.folder / "job.py").write_text(PROGRAM)
        stage.launch(program, "b", [{"id": "a", "place": "depot-1", "args": [AGENTS, events]}])
        outcome = stage.results("b", timeout_s=60)["a"]
        require(
            outcome["status"] == "done" and not outcome["failures"],
            f"the launch ended with {outcome}",
        )
        rows = len(stage.dump("manifests", "depot-0"))
        story = f"{rows} of {AGENTS * events} rows are there"
        require(rows == AGENTS * events, story)
        return story


CASES = {
    "from-a-clock-that-is-ahead": lambda: every_row_is_kept(1, 20),
    "from-an-equal-clock": lambda: every_row_is_kept(0, 20),
    "four-readings": lambda: every_row_is_kept(1, 4),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
