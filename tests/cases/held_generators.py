#!/usr/bin/env python3
"""An exception that leaves a loop over a generator whose cleanup hops. Arguments name the cases to run."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require
from stage import Stage, run_cases

PROGRAM = """
from waypoint import here, rebind, travel
stock = rebind("inventory")

def tour(depots, returns):
    home = here()
    try:
        for depot in depots:
            travel(depot)
            yield depot
    finally:
        if returns:
            travel(home)

def main(returns):
    for depot in tour(["depot-1"], returns):
        stock.add("shelf", -5)
        stock.add("van", 5 * stock.get("rate"))
"""


def held_launch_can_be_repaired(returns):
    with Stage(3, 2) as stage:
        (program := stage.folder / "job.py").write_text(PROGRAM)
        stage.launch(
            program,
            "b",
            [{"id": "a", "place": "depot-0", "args": [returns]}],
            "--on-failure",
            "hold",
        )
        outcome, left = stage.results("b")["a"], stage.dump("inventory")
        if returns and outcome["status"] == "failed":
            return "the exception has crossed a wait, and is final"
        stage.load("inventory", [(place, "rate", 1) for place in stage.places])
        stage.command("retry", "b")
        status = stage.results("b")["a"]["status"]
        story = f"it was {outcome['status']} with the rows {left}, and is {status} after the repair and a retry"
        require(not left and status == "done", story)
        return story


CASES = {
    "cleanup-that-hops": lambda: held_launch_can_be_repaired(True),
    "cleanup-that-stays": lambda: held_launch_can_be_repaired(False),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
