#!/usr/bin/env python3
"""A child has caught its handle's `Cancelled`, and is then held with its inner agent. Arguments name the cases to run."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require
from stage import Stage, run_cases

PROGRAM = """
from waypoint import Cancelled, agent, me, rebind, receive, send, sleep, spawn
stock = rebind("inventory")

def take():
    sleep(0)
    stock.add("shelf", -5 * stock.get("rate"))

def transfer(parent, has_inner):
    send(parent, "begun")
    try:
        sleep(3)
    except Cancelled:
        pass
    agent(take) if has_inner else take()
    stock.add("van", 5)

def main(cancels, has_inner):
    child = spawn(transfer, me(), has_inner)
    receive()
    if cancels:
        child.cancel()
    child.join()
"""


def giving_up_books_nothing(cancels=True, has_inner=True):
    with Stage(3, 2) as stage:
        (program := stage.folder / "job.py").write_text(PROGRAM)
        launch = {"id": "a", "place": "depot-0", "args": [cancels, has_inner]}
        stage.launch(program, "b", [launch], "--on-failure", "hold")
        require(stage.results("b")["a"]["status"] == "held", "the launch is not held")
        stage.command("cancel", "b")
        stage.results("b")
        rows = stage.dump("inventory")
        shelf, van = (rows.get(("depot-0", key), 0) for key in ("shelf", "van"))
        story = f"the shelf has {shelf} and the van {van}"
        require(shelf == van == 0, story)
        return story


CASES = {
    "give-up-a-caller": giving_up_books_nothing,
    "no-earlier-cancel": lambda: giving_up_books_nothing(cancels=False),
    "no-inner-agent": lambda: giving_up_books_nothing(has_inner=False),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
