#!/usr/bin/env python3
"""Other work while a loss recovery waits for a region that has frozen in the middle of it. Arguments name the cases to run."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require, to_lines, wait_until
from stage import Stage, run_cases
from stand_ins import HOSTS, LAST_REGION

SLEEPERS = 12_000
PROGRAM = """
from waypoint import sleep, travel

def main(size):
    if size:
        return "x" * size
    travel("depot-0")
    sleep(10_000)
"""
# No command shows the phase of a recovery. So the region freezes at these parts of the time that a whole one has taken.
MOMENTS = [0.6, 0.4, 0.5, 0.7, 0.3, 0.8, 0.55, 0.45, 0.65, 0.35]


def result_beside_a_recovery(moments):
    """The sleepers are at depot-0, and their home is in the last region. The lost places are empty, and in the second."""
    with Stage(9, 36, "--hosts", HOSTS) as stage:
        places = stage.place_status()
        home, *_ = [name for name, it in places.items() if "n6" in it["replicas"]]
        spare = [name for name, it in places.items() if "n3" in it["replicas"]]
        (program := stage.folder / "sized.py").write_text(PROGRAM)
        lines = to_lines({"id": str(it), "place": home, "args": [0]} for it in range(SLEEPERS))
        stage.command("launch", program, "--batch", "sleepers", stdin=lines, timeout_s=120)
        wait_until(lambda: stage.place_status()["depot-0"]["agents"] == SLEEPERS, "the sleepers arrive", 120)
        began = time.monotonic()
        stage.command("place", "declare-lost", spare.pop(), "--force", timeout_s=120)
        whole_s = time.monotonic() - began
        for number, moment in enumerate(moments):
            lost = spare.pop()
            losing = stage.begin("place", "declare-lost", lost, "--force", timeout_s=120)
            if moment is None:
                losing.result()
            else:
                time.sleep(whole_s * moment)
            stage.pause(*LAST_REGION)
            for batch, size in (f"small-{number}", 10), (f"large-{number}", 3_000_000):
                stage.launch(program, batch, [{"id": "a", "place": "depot-0", "args": [size]}])
                done = stage.attempt("results", batch, "--wait", timeout_s=30)
                require(done.returncode == 0, f"in try {number + 1}, a result of {size} bytes waits for over 30 s")
            stage.heal()
            stage.command("place", "declare-lost", lost, "--force", timeout_s=120)
        return "every result is shown"


CASES = {
    "frozen-during-a-recovery": lambda: result_beside_a_recovery(MOMENTS),
    "frozen-after-a-recovery": lambda: result_beside_a_recovery([None]),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
