#!/usr/bin/env python3
"""An agent that a cleanup has started is held, and its launch is then cancelled. Arguments name the cases to run."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require
from stage import Stage, run_cases

PROGRAM = """
from waypoint import agent, rebind, sleep, spawn
stock = rebind("inventory")

def give_back(units):
    stock.add("shelf", units)

def undo(waits):
    if waits:
        sleep(0)
    agent(give_back, 3 * stock.get("rate"))

def main(waits):
    stock.add("shelf", -3)
    try:
        pass
    finally:
        spawn(undo, waits).join()
"""


def undo_runs_to_its_end(waits):
    with Stage(3, 2) as stage:
        (program := stage.folder / "job.py").write_text(PROGRAM)
        stage.launch(
            program, "b", [{"id": "a", "place": "depot-0", "args": [waits]}], "--on-failure", "hold"
        )
        require(stage.results("b")["a"]["status"] == "held", "the undo is not held")
        stage.load("inventory", [("depot-0", "rate", 1)])
        stage.command("cancel", "b")
        failures = [failure["error"]["message"] for failure in stage.results("b")["a"]["failures"]]
        shelf = stage.dump("inventory")["depot-0", "shelf"]
        story = f"the shelf has {shelf}, and the failures are {failures}"
        require(shelf == 0, story)
        return story


CASES = {
    "held-in-its-first-step": lambda: undo_runs_to_its_end(False),
    "held-in-a-later-step": lambda: undo_runs_to_its_end(True),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
