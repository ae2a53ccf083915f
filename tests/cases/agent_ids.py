#!/usr/bin/env python3
"""The ids by which `history` and `inspect` tell a launch's children apart. Arguments name the cases to run."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require
from stage import Stage, run_cases

PROGRAM = """
from waypoint import agent, sleep, spawn, travel

def fail_at(depot):
    travel(depot)
    raise LookupError(depot)

def main(first, second):
    for number in range(1, second + 1):
        if number in (first, second):
            spawn(fail_at, "depot-1" if number == first else "depot-2")
        else:
            agent(int)
        if number % 1000 == 0:
            sleep(0)
"""


def each_has_its_own_history(first, second):
    with Stage(3, 3) as stage:
        (program := stage.folder / "job.py").write_text(PROGRAM)
        stage.launch(program, "b", [{"id": "a", "place": "depot-0", "args": [first, second]}])
        failures = stage.results("b", timeout_s=60)["a"]["failures"]
        require(len(failures) == 2, f"{len(failures)} children have failed")
        for failure in failures:
            history = json.loads(
                stage.command("history", "b", "a", "--agent", failure["agent"], "--json")
            )
            place = history["visits"][-1]["place"]
            require(
                place == failure["place"],
                f"{failure['agent']} failed at {failure['place']}, but its history ends at {place}",
            )
        ids = {it["agent"] for it in failures}
        if len(short := {it[:8] for it in ids}) == 1:
            refusal = stage.attempt("history", "b", "a", "--agent", *short)
            require(refusal.returncode == 2 and all(it in refusal.stderr for it in ids), refusal.stderr)
        return "each history ends where its agent failed"


CASES = {
    "children-with-one-id": lambda: each_has_its_own_history(17_502, 25_573),
    "other-children": lambda: each_has_its_own_history(17_502, 25_572),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
