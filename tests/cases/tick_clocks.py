#!/usr/bin/env python3
"""Schedules beside one wrong clock. Arguments name the cases to run. They need `cc`."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require
from known import shim
from releases import unfinalized
from stage import Stage, run_cases

HOUR_S = 3600
# The command picks its node at random, so there are many schedules.
NAMES = [f"billing{number}" for number in range(25)]
BILLING = """
from waypoint import rebind
def main(due):
    rebind("inventory").add("bills", 1)
"""


def set_clock(stage, node, ahead_s):
    stage.terminate(node)
    clock = {"LD_PRELOAD": shim(stage.folder, "-DCLOCK"), "CLOCK_AHEAD_S": str(ahead_s)}
    stage.environment[node] = clock if ahead_s else {}
    stage.restart(node)


def set_daily(stage, due_in_s):
    (program := stage.folder / "billing.py").write_text(BILLING)
    due = time.gmtime(time.time() + due_in_s)
    for name in NAMES:
        stage.command("schedule", "set", name, program, f"--cron={due.tm_min} {due.tm_hour} * * *")


def require_no_bills(stage, when):
    time.sleep(5)
    bills = sum(stage.dump("inventory").values())
    require(not bills, f"{bills} of {len(NAMES)} schedules ran the tick of {when}")
    return f"no schedule ran the tick of {when}"


def pause_beside_a_fast_clock(node):
    """The one place and the metadata group are on n0, n1 and n2, so n3 has no replica."""
    with Stage(4, 1) as stage:
        set_daily(stage, HOUR_S)
        set_clock(stage, node, 2 * HOUR_S)
        stage.heal()
        for name in NAMES:
            stage.command("schedule", "pause", name)
        return require_no_bills(stage, "an hour from now")


def set_at_a_slow_spare_node(cluster):
    with cluster(4, 1) as stage:
        set_clock(stage, "n3", -2 * HOUR_S)
        stage.heal()
        set_daily(stage, -HOUR_S)
        return require_no_bills(stage, "an hour before it was set")


def set_beside_a_slow_clock(*dead):
    """n1 restarts with a clock that is two hours slow."""
    with Stage(3, 1) as stage:
        stage.kill(*dead)
        time.sleep(5)  # A restart that comes sooner waits for the dead node.
        set_clock(stage, "n1", -2 * HOUR_S)
        stage.command("status", "--wait", timeout_s=60)
        time.sleep(2)
        set_daily(stage, -HOUR_S)
        stage.heal()
        return require_no_bills(stage, "an hour before it was set")


CASES = {
    "pause-at-a-fast-spare-node": lambda: pause_beside_a_fast_clock("n3"),
    "fast-replica-control": lambda: pause_beside_a_fast_clock("n2"),
    "set-beside-a-slow-clock-and-a-dead-node": lambda: set_beside_a_slow_clock("n2"),
    "set-at-a-slow-spare-node": lambda: set_at_a_slow_spare_node(Stage),
    "set-at-a-slow-spare-node-before-finalize": lambda: set_at_a_slow_spare_node(unfinalized),
    "slow-clock-control": set_beside_a_slow_clock,
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
