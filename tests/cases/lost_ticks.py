#!/usr/bin/env python3
"""The ticks of a schedule after two nodes are given up, as the guide says. Arguments name the cases to run."""

import sys
from itertools import combinations
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require
from schedules import give_up, groups_on, set_schedule
from stage import Stage, run_cases


def nodes_of_a_panel(stage):
    status = stage.status()
    losses = {pair: groups_on(status, pair) for pair in combinations(stage.nodes, 2)}
    dead = min((pair for pair, lost in losses.items() if len(lost) >= 6), key=lambda it: len(losses[it]))
    require(all(it.startswith("@") for it in losses[dead]), "the scene was not set: a place would be lost")
    return dead


def finished_ticks(nodes, places, choose_dead):
    """A reader may exit 1 after two places are lost, but it must return."""
    with Stage(nodes, places) as stage:
        set_schedule(stage, "0 0 1 1 *", "depot-0", 10)
        days = [f"2020-01-{day:02}T00:00:00Z" for day in range(1, 21)]
        batches = [stage.command("schedule", "run", "night", "--at", day).strip() for day in days]
        for batch in batches:
            stage.results(batch)
        if dead := choose_dead(stage):
            lost = groups_on(stage.status(), dead)
            stage.kill(*dead)
            give_up(stage, dead, lost, together=True)
        readers = [stage.begin("results", batch, "--wait", timeout_s=30) for batch in batches]
        hung = [it.result() for it in readers if it.result().returncode is None]
        require(not hung, f"`results --wait` has not returned after 30 s for {len(hung)} of 20 finished ticks")
        return "every finished tick can be read"


CASES = {
    "finished-ticks-after-a-panel-is-lost": lambda: finished_ticks(7, 100, nodes_of_a_panel),
    "finished-ticks-after-two-nodes-die": lambda: finished_ticks(5, 60, lambda _: ["n2", "n3"]),
    "finished-ticks-control": lambda: finished_ticks(7, 100, lambda _: []),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
