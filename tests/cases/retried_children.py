#!/usr/bin/env python3
"""A child is both held and cancelled through its handle. Arguments name the cases to run."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require
from stage import Stage, run_cases

AFTER_A_CALL = """
from waypoint import AgentFailed, me, rebind, receive, ref, send, sleep, spawn
stock = rebind("inventory")

class Store:
    def take(self, parent):
        stock.add("shelf", -5)
        send(parent, "in the call")
        sleep(3)

def transfer(store, parent):
    store.take(parent)
    stock.add("van", 5 * stock.get("rate"))
    return "booked"

def main(cancels):
    child = spawn(transfer, ref(Store()), me())
    receive()
    if cancels:
        child.cancel()
    try:
        return child.join()
    except AgentFailed as error:
        return str(error)
"""
AFTER_CATCHING = """
from waypoint import Cancelled, me, rebind, receive, send, sleep, spawn
stock = rebind("inventory")

def transfer(parent):
    send(parent, "begun")
    try:
        sleep(3)
    except Cancelled:
        pass
    sleep(0)
    stock.add("shelf", -5)
    stock.add("van", 5 * stock.get("rate"))

def main(cancels):
    child = spawn(transfer, me())
    receive()
    if cancels:
        child.cancel()
    child.join()
"""


def launch(stage, source, cancels):
    (program := stage.folder / "job.py").write_text(source)
    stage.launch(
        program, "b", [{"id": "a", "place": "depot-0", "args": [cancels]}], "--on-failure", "hold"
    )
    return stage.results("b")["a"]


def require_balance(stage):
    outcome, rows = stage.results("b")["a"], stage.dump("inventory")
    shelf, van = (rows.get(("depot-0", key), 0) for key in ("shelf", "van"))
    story = f"the shelf has {shelf} and the van {van}; the launch is {outcome['status']}"
    story += f" with {outcome.get('result')!r} and {len(outcome['failures'])} failures"
    require(shelf + van == 0, story)
    return story


def retry_runs_the_step(cancels=True, fails=True):
    with Stage(3, 2) as stage:
        if fails:
            require(
                launch(stage, AFTER_A_CALL, cancels)["status"] == "held", "the child is not held"
            )
        stage.load("inventory", [("depot-0", "rate", 1)])
        if fails:
            stage.command("retry", "b")
        else:
            launch(stage, AFTER_A_CALL, cancels)
        return require_balance(stage)


def giving_up_commits_no_half(cancels):
    with Stage(3, 2) as stage:
        require(launch(stage, AFTER_CATCHING, cancels)["status"] == "held", "the child is not held")
        stage.command("cancel", "b")
        return require_balance(stage)


CASES = {
    "retry-after-a-cancel": retry_runs_the_step,
    "retry-alone": lambda: retry_runs_the_step(cancels=False),
    "cancel-alone": lambda: retry_runs_the_step(fails=False),
    "give-up-after-a-caught-cancel": lambda: giving_up_commits_no_half(True),
    "give-up-alone": lambda: giving_up_commits_no_half(False),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
