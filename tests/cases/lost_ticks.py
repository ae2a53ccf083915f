#!/usr/bin/env python3
"""The ticks of a schedule after two nodes are given up, as the guide says. Arguments name the cases to run."""

import json
import sys
import time
from itertools import combinations
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import by_id, main, require, wait_until
from stage import Stage, run_cases

LINES = 2000
NIGHT = """
def plan(due):
    for number in range({lines}):
        yield {{"id": str(number), "place": "{place}", "args": []}}

def main():
    return 1
"""


def set_schedule(stage, cron, place, lines):
    (program := stage.folder / "night.py").write_text(NIGHT.format(lines=lines, place=place))
    stage.command("schedule", "set", "night", program, "--cron", cron, "--place", place)


def runs(stage):
    return json.loads(stage.command("schedule", "show", "night", "--json"))["runs"]


def groups_on(status, nodes):
    groups = status["places"] + status.get("registries", [])
    return [it["name"] for it in groups if set(nodes) <= set(it["replicas"])]


def give_up(stage, dead, lost, together=False):
    time.sleep(3)  # A removal that comes sooner can meet CC11.
    stage.leaving.update(dead)
    stage.nodes = [it for it in stage.nodes if it not in dead]
    for removal in [stage.begin("node", "remove", it, "--force", timeout_s=60) for it in dead]:
        removal.result()
    if together:
        for loss in [stage.begin("place", "declare-lost", it, timeout_s=90) for it in lost]:
            require(loss.result().returncode == 0, "the scene was not set: a group was not given up")
    else:
        for name in lost:
            stage.command("place", "declare-lost", name, timeout_s=60)
    stage.heal()


def tick_at_a_healthy_place(due_in_s):
    """The plan and all its launches are at depot-3, which is not lost. Nor is the place that keeps the schedule."""
    with Stage(6, 12) as stage:
        dead, due_at = ["n1", "n3"], time.time() + due_in_s
        lost, due = groups_on(stage.status(), dead), time.gmtime(due_at)
        set_schedule(stage, f"{due.tm_sec} {due.tm_min} {due.tm_hour} * * *", "depot-3", LINES)
        time.sleep(2)
        stage.kill(*dead)
        require(time.time() < due_at - 1, "the scene was not set before the tick")
        time.sleep(5)
        give_up(stage, dead, lost)
        wait_until(lambda: runs(stage) and runs(stage)[0]["status"] in ("done", "failed"), "the tick ends", 90)
        run = runs(stage)[0]
        count = len(by_id(stage.attempt("results", run["batch"]).stdout))
        require(count == LINES, f"the night has {count} of {LINES} launches, and is {run['status']}: {run['error']}")
        return f"the night has all {LINES} launches"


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


def schedules_after_two_nodes(places):
    """Five nodes and 60 places are the example in the guide to running a cluster."""
    with Stage(5, places) as stage:
        dead = ["n0", "n1"]
        lost = groups_on(stage.status(), dead)
        healthy = [it for it in stage.places if it not in lost]
        set_schedule(stage, "0 1 * * *", healthy[0], 10)
        time.sleep(3)
        stage.kill(*dead)
        give_up(stage, dead, lost, together=True)
        listed = stage.command("schedule", "list", "--json")
        require("night" in listed, f"{len(healthy)} of {places} places serve, and `schedule list` exits 0 with nothing")
        return f"the schedule has outlasted the loss of {len(lost)} places"


CASES = {
    "schedules-after-two-nodes-die": lambda: schedules_after_two_nodes(60),
    "schedules-control": lambda: schedules_after_two_nodes(62),
    "missed-tick-after-two-losses": lambda: tick_at_a_healthy_place(6),
    "missed-tick-control": lambda: tick_at_a_healthy_place(45),
    "finished-ticks-after-a-panel-is-lost": lambda: finished_ticks(7, 100, nodes_of_a_panel),
    "finished-ticks-after-two-nodes-die": lambda: finished_ticks(5, 60, lambda _: ["n2", "n3"]),
    "finished-ticks-control": lambda: finished_ticks(7, 100, lambda _: []),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
