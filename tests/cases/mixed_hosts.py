#!/usr/bin/env python3
"""Clusters whose hosts have different amounts of memory. Arguments name the cases to run."""

import resource
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import from_lines, main, require, to_lines, wait_until
from stage import Stage, run_cases

GIB = 1 << 30
# Longer than a small leader waits for a larger one.
OUTAGE_S = 45
HEAVY = """from waypoint import receive
def main():
    return len(bytes(receive() << 20)) >> 20
"""


def restart_small(stage, node):
    """A node inherits its limits."""
    limits = resource.getrlimit(resource.RLIMIT_DATA)
    stage.kill(node)
    resource.setrlimit(resource.RLIMIT_DATA, (2 * GIB, limits[1]))
    stage.restart(node)
    resource.setrlimit(resource.RLIMIT_DATA, limits)
    stage.heal()


def run_heavy_step(outage_s, small=("n1", "n2")):
    """The step needs more than a third of a small host, so only one node can run it."""
    with Stage(3, 1) as stage:
        for node in small:
            restart_small(stage, node)
        wait_until(lambda: stage.status()["places"][0]["leader"] == "n0", "n0 leads")
        (program := stage.folder / "heavy.py").write_text(HEAVY)
        launch = to_lines([{"id": "a", "place": "depot-0", "args": []}])
        stage.command("launch", program, "--batch", "b", "--max-memory", GIB, stdin=launch)
        if outage_s:
            stage.kill("n0")
        stage.command("send", "b", "a", 800, timeout_s=60)
        time.sleep(outage_s)
        stage.heal()
        [outcome] = from_lines(stage.command("results", "b", "--wait", timeout_s=120))
        require(outcome.get("result") == 800, f"it failed: {outcome.get('error')}")
        return "the agent has its result"


CASES = {
    "large-host-up": lambda: run_heavy_step(0),
    "large-host-down": lambda: run_heavy_step(OUTAGE_S),
    "large-host-follows": lambda: run_heavy_step(0, small=("n0", "n1")),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
