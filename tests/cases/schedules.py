#!/usr/bin/env python3
"""Schedules in an outage. Arguments name the cases to run."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, wait_until
from stage import Stage, run_cases

COUNT = """
from waypoint import rebind
def main(due):
    rebind("inventory").put("last", due)
"""


def ticks_without(*dead):
    """depot-0 keeps the schedules, on n0, n1 and n2. The schedule's own place is on n3, n4 and n5."""
    with Stage(6, 6) as stage:
        (program := stage.folder / "count.py").write_text(COUNT)
        stage.command("schedule", "set", "uk", program, "--cron=* * * * * *", "--place=depot-3")
        stage.kill(*dead)
        killed_at = time.time()

        def has_ticked():
            return any(due > killed_at + 1 for due in stage.dump("inventory", "depot-3").values())

        wait_until(has_ticked, "a later tick runs", timeout_s=30)
        return "ticks go on"


CASES = {
    "keeper-down": lambda: ticks_without("n0", "n1"),
    "one-node-down": lambda: ticks_without("n0"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
