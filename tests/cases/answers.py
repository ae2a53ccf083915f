#!/usr/bin/env python3
"""A batch or a launch passes for whole, or a message is lost. Arguments name the cases to run."""

import json
import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require, to_lines, wait_until
from stage import Stage, run_cases

AWAITS_APPROVAL = """
from waypoint import rebind, receive, sleep, travel
stock = rebind("inventory")
def main(place, timeout):
    travel(place)
    stock.put("arrived", 1)
    while timeout and not stock.get("go on"):
        sleep(0.2)
    try:
        return receive(timeout)
    except TimeoutError:
        return "no message"
"""


def start(stage, place, timeout):
    job = stage.folder / "job.py"
    job.write_text(AWAITS_APPROVAL)
    stage.launch(job, "b", [{"id": "a", "place": "depot-2", "args": [place, timeout]}])
    wait_until(lambda: stage.dump("inventory"), "the agent has arrived")


def message_lost_with_two_places(keeps_disks):
    with Stage(8, 8) as stage:
        start(stage, "depot-6", 1)
        stage.command("send", "b", "a", '"approved"')
        # With the home down, the recovery from the first loss cannot end before the second.
        down = stage.place_status()["depot-2"]["replicas"][keeps_disks:]
        silent = [name for name, it in stage.place_status().items() if len(set(it["replicas"]) & set(down)) > 1]
        stage.kill(*down)
        for loss in [stage.begin("place", "declare-lost", it, "--force", timeout_s=90) for it in ("depot-5", *silent)]:
            loss.result()
        stage.load("inventory", [("depot-6", "go on", 1)])
        outcome = json.loads(stage.attempt("results", "b", "--wait", timeout_s=90).stdout)
        require(outcome.get("result") != "no message", "the launch is done, without its message")
        return f"the launch is {outcome['status']}"


def message_on_its_way_from_a_lost_home():
    with Stage(7, 7) as stage:
        start(stage, "depot-5", None)
        wait_until(lambda: "waiting for a message" in stage.command("inspect", "b", "a"), "the agent waits")
        down = stage.place_status()["depot-5"]["replicas"][:2]
        stage.kill(*down)
        stage.command("send", "b", "a", '"approved"', timeout_s=60)
        stage.attempt("place", "declare-lost", "depot-2", "--force", timeout_s=60)
        stage.restart(*down)
        stage.results("b", timeout_s=60)
        whole = stage.command("inspect", "b", "a", "--full", "--json")
        require("approved" in whole, "the message is not among the leftovers, although the home's replicas survive")
        return "the message is kept"


def other_input_with_the_same_first_id():
    with Stage(1, 1) as stage:
        job = stage.folder / "job.py"
        job.write_text("def main(): pass")
        first, north, south = ({"id": id, "place": "depot-0"} for id in ("first", "north", "south"))
        stage.attempt("launch", job, "--batch", "b", stdin=to_lines([first, north, {"id": "bad"}]))
        stage.launch(job, "b", [first, south])
        require(stage.attempt("results", "b", "--wait").returncode == 1, "the batch passes for whole")
        return "the first launcher still counts as unfinished"


CASES = {
    "message-lost-with-two-places": partial(message_lost_with_two_places, keeps_disks=True),
    "message-lost-with-two-places-and-their-disks": partial(message_lost_with_two_places, keeps_disks=False),
    "message-on-its-way-from-a-lost-home": message_on_its_way_from_a_lost_home,
    "other-input-with-the-same-first-id": other_input_with_the_same_first_id,
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
