#!/usr/bin/env python3
"""The plan of a schedule that release 0.4 has set. Arguments name the cases to run.

WAYPOINT_0_4 names that release's binary.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import binary, execute, main, require, succeeded
from releases import release_0_4
from stage import Stage, run_cases

# The plan's home drops its output after about 34,000 lines.
NIGHT = """
def plan(due):
    for number in range(40_000):
        place = "closed-depot" if number in (3, 7) else "depot-1"
        yield {"id": str(number), "place": place, "args": [f"order {number}."]}

def main(order):
    pass
"""


def refused_lines(setter):
    with Stage(3, 4) as stage:
        (program := stage.folder / "night.py").write_text(NIGHT)
        setting = [
            "schedule",
            "set",
            "night",
            program,
            "--cron=0 0 1 1 *",
            "--cluster",
            stage.folder / "cluster",
        ]
        succeeded(execute([setter, *setting], timeout_s=60))
        batch = stage.command("schedule", "run", "night", "--at=2020-01-01T00:00:00Z").strip()
        told = stage.attempt("results", batch, "--wait", timeout_s=120)
        require(told.returncode == 1, f"the scene was not set: `results` exited {told.returncode}")
        kept = stage.command("results", batch.replace("night", "night (plan)"))
        lost = [it for it in ("order 3.", "order 7.") if it not in kept]
        require(not lost, f"the plan's batch lacks the refused lines {lost}")
        return "both refused lines are kept with their text"


CASES = {
    "refused-lines-of-an-earlier-plan": lambda: refused_lines(release_0_4()),
    "refused-lines-control": lambda: refused_lines(binary()),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
