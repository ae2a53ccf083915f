#!/usr/bin/env python3
"""Schedules in an outage, and after two nodes are given up. Arguments name the cases to run."""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import by_id, from_lines, main, require, wait_until
from stage import Stage, run_cases

COUNT = """
from waypoint import rebind
def main(due):
    rebind("inventory").put("last", due)
"""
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
    time.sleep(3)  # The others notice the deaths meanwhile.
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


def schedules_after_their_keepers(*dead):
    """The schedule is at depot-0, and its copies at depot-3 and depot-6. depot-N is on the three nodes from nN on."""
    with Stage(12, 12) as stage:
        set_schedule(stage, "0 1 * * *", "depot-8", 10)
        stage.command("schedule", "pause", "night")
        time.sleep(5)  # The copies and the roster follow within about a second.
        lost = [it["name"] for it in stage.status()["places"] if len(set(it["replicas"]) & set(dead)) > 1]
        stage.kill(*dead)
        give_up(stage, dead, lost, together=True)
        listed = from_lines(stage.command("schedule", "list", "--json"))
        require(listed, f"`schedule list` exits 0 with nothing after the loss of {len(lost)} places")
        if len(dead) < 9:
            require(listed[0]["paused"], f"a replica of each place has survived, but the schedule is {listed[0]}")
        else:
            require(listed[0]["lost"] and listed[0]["failed"], f"the schedule is {listed[0]}")
            require(stage.attempt("schedule", "resume", "night").returncode == 1, "`resume` does not fail")
            set_schedule(stage, "0 1 * * *", "depot-8", 10)
        batch = stage.command("schedule", "run", "night").strip()
        require(len(stage.results(batch)) == 10, "the schedule does not run")
        return f"after the loss of {len(lost)} places, the schedule is {'lost' if 'lost' in listed[0] else 'kept'}"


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


def ticks_without_a_registry(then):
    """Two dead nodes take the registry that keeps the schedules, with its panel. A fifth of all batches need that panel."""
    with Stage(14, 28) as stage:
        (program := stage.folder / "count.py").write_text(COUNT)
        for name in ("uk", "eu"):
            stage.command("schedule", "set", name, program, "--cron=* * * * * *", "--place=depot-3", "--overlap=allow")
        stage.command("schedule", "pause", "eu")
        dead = stage.status()["registries"][0]["replicas"][:2]
        lost = groups_on(stage.status(), dead)

        def ticks_go_on(what):
            since = time.time() + 1
            wait_until(lambda: any(it > since for it in stage.dump("inventory", "depot-3").values()), what, 60)

        def paused():
            listed = from_lines(stage.command("schedule", "list", "--json", timeout_s=60))
            return {it["name"]: it["paused"] for it in listed}

        stage.kill(*dead)
        ticks_go_on("a tick runs without the keeper")
        require(paused() == {"eu": True, "uk": False}, f"without the keeper: {paused()}")
        stage.command("schedule", "pause", "uk", timeout_s=60)
        stage.command("schedule", "resume", "eu", timeout_s=60)
        if then == "lost":
            give_up(stage, dead, lost, together=True)
        else:
            stage.heal()
        require(paused() == {"eu": False, "uk": True}, f"once the keeper is {then}: {paused()}")
        ticks_go_on(f"a tick runs once the keeper is {then}")
        return "ticks and changes go on"


CASES = {
    "schedules-after-two-nodes-die": lambda: schedules_after_two_nodes(60),
    "schedules-control": lambda: schedules_after_two_nodes(62),
    "keepers-leave-replicas": lambda: schedules_after_their_keepers("n0", "n1", "n3", "n4", "n6", "n7"),
    "keepers-leave-nothing": lambda: schedules_after_their_keepers(*(f"n{it}" for it in range(9))),
    "missed-tick-after-two-losses": lambda: tick_at_a_healthy_place(6),
    "missed-tick-control": lambda: tick_at_a_healthy_place(45),
    "registry-down": lambda: ticks_without_a_registry("back"),
    "registry-down-and-lost": lambda: ticks_without_a_registry("lost"),
    "keeper-down": lambda: ticks_without("n0", "n1"),
    "one-node-down": lambda: ticks_without("n0"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
