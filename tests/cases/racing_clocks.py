#!/usr/bin/env python3
"""An agent times its trips between two hosts whose clocks differ. Arguments name the cases to run. They need `cc`."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require
from shared_times import skew_depot_1
from stage import Stage, run_cases

PROGRAM = """
import time
from waypoint import travel

def main(trips):
    began = time.monotonic(), time.perf_counter()
    for _ in range(trips):
        travel("depot-1")
        travel("depot-0")
    return {"monotonic": time.monotonic() - began[0], "perf_counter": time.perf_counter() - began[1]}
"""
TRIPS = 50
SLACK_S = 3


def clocks_keep_pace(ahead_s):
    with Stage(3, 2) as stage:
        skew_depot_1(stage, ahead_s)
        (program := stage.folder / "job.py").write_text(PROGRAM)
        began = time.monotonic()
        stage.launch(program, "b", [{"id": "a", "place": "depot-0", "args": [TRIPS]}])
        seen = stage.results("b", timeout_s=60)["a"]["result"]
        real_s = time.monotonic() - began
        story = f"the launch took {real_s:.1f} s; " + ", ".join(
            f"{k} shows {v:.1f} s" for k, v in seen.items()
        )
        require(max(seen.values()) < real_s + SLACK_S, story)
        return story


CASES = {
    "a-second-apart": lambda: clocks_keep_pace(1),
    "equal-clocks": lambda: clocks_keep_pace(0),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
