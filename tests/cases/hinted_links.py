#!/usr/bin/env python3
"""A program's cancellation while one link between two nodes is cut.

Arguments, if there are any, name the cases to run. It needs what `scale.py` needs.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))
from harness import main, require, wait_until
from scale import Crowd, enter_namespace
from stage import run_cases

HOME, AWAY, ELSEWHERE = "depot-0", "depot-3", "depot-4"
STEPS = 35
PROGRAM = f"""
from waypoint import AgentFailed, rebind, receive, sleep, spawn, travel

def book(place):
    travel(place)
    for count in range({STEPS}):
        sleep(1)
        rebind("inventory").put("booked", count + 1)

def main(place, fails):
    child = spawn(book, place)
    receive()
    if fails:
        raise ValueError("stop the night")
    child.cancel()
    try:
        child.join()
    except AgentFailed:
        pass
"""


def cancel_beside_a_cut_link(fails, far_end):
    """The two places share no node. Every node is up, and any other would pass on what the two leaders send."""
    with Crowd(6, 6) as crowd:
        (program := crowd.folder / "booking.py").write_text(PROGRAM)
        leaders = lambda: [crowd.place_status()[it]["leader"] for it in (HOME, AWAY, ELSEWHERE)]
        wait_until(lambda: leaders() == ["n0", "n3", "n4"], "each place has its usual leader", 60)
        booked = lambda: crowd.dump("inventory", AWAY).get((AWAY, "booked"), 0)
        crowd.launch(program, "night", [{"id": "a", "place": HOME, "args": [AWAY, fails]}])
        wait_until(booked, "the child has arrived")
        before = booked()
        with crowd.cut(["n0"], [far_end]):
            # No client asks n0 about the child's place, since that would make it look for a way round.
            crowd.command("send", "night", "a", "0")
            time.sleep(STEPS - 5)
        outcome = crowd.results("night")["a"]
        require(
            outcome["status"] == ("failed" if fails else "done"),
            f"the scene was not set: {outcome}",
        )
        figure = f"the child made {booked() - before} more bookings, one a second, after it was cancelled"
        require(booked() - before <= 15, figure)
        return figure


CASES = {
    "handle-cancel-beside-a-cut-link": lambda: cancel_beside_a_cut_link(False, "n3"),
    "main-fails-beside-a-cut-link": lambda: cancel_beside_a_cut_link(True, "n3"),
    "another-link-control": lambda: cancel_beside_a_cut_link(False, "n4"),
}

if __name__ == "__main__":
    enter_namespace()
    main(lambda: run_cases(CASES))
