#!/usr/bin/env python3
"""Two full places whose inner agents `travel` to each other. Arguments name the cases to run."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import by_id, main, require
from stage import Stage, run_cases

PROGRAM = """
from waypoint import agent, here, sleep, spawn, travel

def courier(depot):
    sleep(2)  # Both places fill meanwhile.
    travel(depot)
    return here()

def main(depot):
    return START(courier, depot).join()
"""


def couriers_change_places(start):
    with Stage(3, 2) as stage:
        (program := stage.folder / "job.py").write_text(PROGRAM.replace("START", start))
        for place in stage.places:
            stage.set_capacity(place, 2)
        pairs = zip(stage.places, reversed(stage.places), strict=True)
        stage.launch(
            program, "b", [{"id": home, "place": home, "args": [other]} for home, other in pairs]
        )
        ended = by_id(stage.attempt("results", "b", "--wait", timeout_s=20).stdout)
        require(len(ended) == 2, f"{len(ended)} of 2 have ended after 20 s")
        return "both launches have ended"


CASES = {
    "inner-agents": lambda: couriers_change_places("agent"),
    "spawned-agents": lambda: couriers_change_places("spawn"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
