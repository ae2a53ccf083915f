#!/usr/bin/env python3
"""Nodes that are short of CPU, and so stretch their timeouts. Arguments name the cases to run."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import Background, main, require, wait_until
from stage import Stage, run_cases

SOURCE = """
from waypoint import now, rebind, sleep, travel

stock = rebind("scratch")

def main():
    while not stock.get("leave"):
        sleep(0.2)
    travel("depot-0")
    return now()
"""
# By then a starved node pauses for over 20 s between its tries of a hop.
OUTAGE_S = 38


def hop_after_an_outage():
    sources, destinations = ("n3", "n4", "n5"), ("n0", "n1", "n2")
    with Stage(6, 6) as cluster:

        def starve(stop):
            while not stop.wait(0.06):
                cluster.pause(*sources)
                time.sleep(0.25)
                cluster.resume(*sources)

        (program := cluster.folder / "job.py").write_text(SOURCE)
        cluster.command("table", "create", "scratch")
        cluster.launch(program, "b", [{"id": "a", "place": "depot-3", "args": []}])
        with Background(starve):
            time.sleep(3)
            cluster.kill(*destinations)
            cluster.load("scratch", [("depot-3", "leave", 1)])
            time.sleep(OUTAGE_S)
            cluster.restart(*destinations)
            cluster.wait_serving()
            healed = time.time()
            # A request for the results would itself make the source's node look for the destination's leader.
            wait_until(lambda: cluster.place_status()["depot-3"]["agents"] == 0, "the hop ends", 60)
        took_s = cluster.results("b")["a"]["result"] - healed
        require(took_s < 10, f"the hop ended {took_s:.1f} s after its destination served again")
        return f"the hop ended after {took_s:.1f} s"


CASES = {"hop-after-an-outage": hop_after_an_outage}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
