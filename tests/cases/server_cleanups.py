#!/usr/bin/env python3
"""A server's method raises while it holds a generator whose cleanup hops. Arguments name the cases to run."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require
from stage import Stage, run_cases

PROGRAM = """
from waypoint import here, rebind, ref, sleep, travel
stock = rebind("inventory")

def tour(depots, ledger):
    home = here()
    stock.add("shelf", -3)
    try:
        for depot in depots:
            travel(depot)
            yield depot
    finally:
        ledger.note()
        travel(home)
        stock.add("shelf", 3)

class Ledger:
    def note(self):
        sleep(1)

class Seller:
    def offer(self, ledger):
        stops = tour(["depot-1"], ledger)
        for depot in stops:
            raise LookupError(depot)

def main(is_served, catches):
    seller = ref(Seller()) if is_served else Seller()
    try:
        seller.offer(ref(Ledger()))
    except LookupError:
        if not catches:
            raise
"""


def cleanup_runs(is_served, catches):
    with Stage(3, 2) as stage:
        (program := stage.folder / "job.py").write_text(PROGRAM)
        stage.launch(program, "b", [{"id": "a", "place": "depot-0", "args": [is_served, catches]}])
        outcome = stage.results("b")["a"]
        shelf = stage.dump("inventory")["depot-0", "shelf"]
        story = f"the launch is {outcome['status']} with {len(outcome['failures'])} failures, and the shelf has {shelf}"
        require(shelf == 0, story)
        return story


CASES = {
    "caller-returns": lambda: cleanup_runs(True, True),
    "caller-fails": lambda: cleanup_runs(True, False),
    "caller-of-a-plain-object-returns": lambda: cleanup_runs(False, True),
    "caller-of-a-plain-object-fails": lambda: cleanup_runs(False, False),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
