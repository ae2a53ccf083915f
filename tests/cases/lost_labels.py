#!/usr/bin/env python3
"""The labels of launches whose first place is given up. Arguments name the cases to run."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import by_id, main, require
from lost_ticks import give_up, groups_on
from stage import Stage, run_cases

LAUNCHES = 200
APPROVAL = """
from waypoint import receive, travel
def main():
    travel("depot-3")
    receive()
"""


def labels_after_two_nodes(places):
    """n1 and n3 take one place of six with them, or two of twelve. The third disk of each is sound, and its node runs."""
    with Stage(6, places) as stage:
        dead = ["n1", "n3"]
        lost = groups_on(stage.status(), dead)
        (program := stage.folder / "approval.py").write_text(APPROVAL)
        line = {"place": "depot-1", "args": [], "labels": {"customer": "acme"}}
        stage.launch(program, "orders", [line | {"id": str(number)} for number in range(LAUNCHES)])
        time.sleep(3)
        stage.kill(*dead)
        give_up(stage, dead, lost, together=True)
        stage.attempt("cancel", "orders", "--kill")
        outcomes = by_id(stage.attempt("results", "orders", "--wait").stdout)
        require(len(outcomes) == LAUNCHES, f"only {len(outcomes)} of {LAUNCHES} launches have outcomes")
        bare = [it for it in outcomes.values() if it["labels"] != line["labels"]]
        require(not bare, f"{len(bare)} of {LAUNCHES} launches have lost their labels with {', '.join(lost)}")
        return f"every launch has its labels after the loss of {', '.join(lost)}"


CASES = {
    "labels-after-two-losses": lambda: labels_after_two_nodes(12),
    "labels-control": lambda: labels_after_two_nodes(6),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
