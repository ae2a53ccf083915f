#!/usr/bin/env python3
"""Ticks while some nodes are down, and the place that keeps the schedules serves. Arguments name the cases to run."""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require, wait_until
from releases import unfinalized
from stage import Stage, run_cases

STAMP = """
from waypoint import now, rebind
def main(due):
    rebind("inventory").put(str(due), now())
"""
# Among six nodes, these take depot-3 with them, and leave depot-0, which keeps the schedules.
OF_THE_PLACE = ("n4", "n5")
OUTAGE_S = 12


def set_schedule(stage, cron, *flags):
    (program := stage.folder / "stamp.py").write_text(STAMP)
    stage.command("schedule", "set", "uk", program, "--cron", cron, *flags)


def ticks(stage, place):
    """When each has run, by its time."""
    return {int(due): ran_at for (_, due), ran_at in stage.dump("inventory", place).items()}


def show(stage):
    return json.loads(stage.command("schedule", "show", "uk", "--json"))


def begin_outage_between_ticks(stage, dead, overlap):
    """Returns the first tick that is sure to be due in it. The pause ensures that none has a batch as the nodes die."""
    set_schedule(stage, "*/4 * * * * *", "--place=depot-3", "--overlap", overlap)
    wait_until(lambda: ticks(stage, "depot-3"), "a tick runs")
    stage.command("schedule", "pause", "uk")
    wait_until(lambda: all(it["status"] != "running" for it in show(stage)["runs"]), "no tick runs")
    stage.kill(*dead)
    stage.command("schedule", "resume", "uk", timeout_s=60)
    first = int(time.time()) // 4 * 4 + 4
    time.sleep(OUTAGE_S)
    return first


def missed_ticks(overlap, cluster=Stage):
    """A tick takes milliseconds, and none runs when the outage begins. So none runs at the time of another."""
    with cluster(6, 6) as stage:
        first = begin_outage_between_ticks(stage, OF_THE_PLACE, overlap)
        ended_at = time.time()
        stage.heal()
        wait_until(lambda: max(ticks(stage, "depot-3")) > ended_at + 8, "a later tick runs", 60)
        shown, ran = show(stage), ticks(stage, "depot-3")
        dropped = [due for due in range(first, int(ended_at), 4) if due not in ran]
        require(
            not dropped,
            f"{len(dropped)} ticks of the outage never ran, and `failed` is {shown['failed']}",
        )
        return "every tick of the outage has run"


def stopped_in_an_outage(command, dead, cluster=Stage):
    with cluster(6, 6) as stage:
        begin_outage_between_ticks(stage, dead, "wait")
        stage.command("schedule", command, "uk")
        stopped_at = time.time()
        time.sleep(5)
        stage.heal()
        time.sleep(5)
        late = [
            round(it - stopped_at) for it in ticks(stage, "depot-3").values() if it > stopped_at + 4
        ]
        require(
            not late,
            f"a tick that had no batch began {late} s after `schedule {command}` had exited 0",
        )
        return f"no tick began after `schedule {command}`"


def two_of_five_nodes(*dead):
    """The keeper and the schedule's place are on n0, n1 and n2. So are others, and more have two of those nodes."""
    with Stage(5, 100) as stage:
        set_schedule(stage, "* * * * * *", "--place=depot-0", "--overlap=allow")
        wait_until(lambda: ticks(stage, "depot-0"), "a tick runs")
        stage.kill(*dead)
        killed_at = time.time()
        time.sleep(20)
        count = sum(due > killed_at + 1 for due in ticks(stage, "depot-0"))
        paused = stage.attempt("schedule", "pause", "uk").returncode
        figure = f"{count} ticks ran in 20 s, and `schedule pause` {'hung' if paused is None else f'exited {paused}'}"
        require(count and paused == 0, figure)
        return figure


CASES = {
    "skip-while-the-place-is-down": lambda: missed_ticks("skip"),
    "wait-control": lambda: missed_ticks("wait"),
    "pause-while-the-place-is-down": lambda: stopped_in_an_outage("pause", OF_THE_PLACE),
    "delete-while-the-place-is-down": lambda: stopped_in_an_outage("delete", OF_THE_PLACE),
    "pause-control": lambda: stopped_in_an_outage("pause", ["n5"]),
    "skip-before-finalize": lambda: missed_ticks("skip", unfinalized),
    "pause-before-finalize": lambda: stopped_in_an_outage("pause", OF_THE_PLACE, unfinalized),
    "delete-before-finalize": lambda: stopped_in_an_outage("delete", OF_THE_PLACE, unfinalized),
    "the-other-two-nodes-are-down": lambda: two_of_five_nodes("n3", "n4"),
    "two-nodes-control": lambda: two_of_five_nodes("n2", "n4"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
