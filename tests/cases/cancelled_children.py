#!/usr/bin/env python3
"""`handle.cancel()` in a launch that holds its failed agents. Arguments name the cases to run."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require
from stage import Stage, run_cases

PROGRAM = """
from waypoint import AgentFailed, Cancelled, rebind, receive, sleep, spawn
stock = rebind("inventory")

def transfer():
    stock.add("shelf", -5)
    stock.add("van", 5 * stock.get("missing"))

def watcher():
    try:
        receive(timeout=2)
    except (Cancelled, TimeoutError):
        pass
    sleep(0)
    transfer()

def undo():
    sleep(2)
    transfer()

def main(role, cancels):
    if role == "undo":
        try:
            pass
        finally:
            child = spawn(undo)
    else:
        child = spawn(watcher if role == "watcher" else transfer)
    try:
        child.join(timeout=0.5)
    except TimeoutError:
        if cancels:
            child.cancel()
    except AgentFailed:
        pass
"""


def start(stage, role, cancels, on_failure="hold"):
    (program := stage.folder / "job.py").write_text(PROGRAM)
    launch = {"id": "a", "place": "depot-0", "args": [role, cancels]}
    stage.launch(program, "b", [launch], "--on-failure", on_failure)


def failing_step_is_dropped(role, cancels):
    with Stage(3, 2) as stage:
        start(stage, role, cancels)
        status, rows = stage.results("b")["a"]["status"], stage.dump("inventory")
        require(
            (status, rows) == ("held", {}),
            f"the launch is {status}, and the failed step has left {rows}",
        )
        return "the child is held, and its step has left nothing"


def failure_is_reported(on_failure):
    with Stage(3, 2) as stage:
        start(stage, "transfer", True, on_failure)
        time.sleep(3)  # The parent cancels it after 0.5 s.
        checked = stage.attempt("results", "b", "--wait", "--check")
        is_reported = checked.returncode == 1 and "TypeError" in checked.stdout
        require(is_reported, f"`results --check` exits {checked.returncode} with {checked.stdout}")
        return "`results --check` exits 1, and shows the child's TypeError"


CASES = {
    "held-after-catching-cancelled": lambda: failing_step_is_dropped("watcher", True),
    "held-without-a-cancel": lambda: failing_step_is_dropped("watcher", False),
    "undo-is-held-after-a-cancel": lambda: failing_step_is_dropped("undo", True),
    "undo-is-held-without-a-cancel": lambda: failing_step_is_dropped("undo", False),
    "held-failure-is-reported": lambda: failure_is_reported("hold"),
    "final-failure-is-reported": lambda: failure_is_reported("fail"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
