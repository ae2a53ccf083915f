#!/usr/bin/env python3
"""Schedules while some of the three registries that may keep them are down. Arguments name the cases to run."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import last_line, main, require, wait_until
from schedules import COUNT, groups_on
from stage import Stage, run_cases

CANDIDATES = ["@registry-0", "@registry-6", "@registry-12"]


def setting(stage, place):
    (program := stage.folder / "count.py").write_text(COUNT)
    return "schedule", "set", "uk", program, "--cron=* * * * * *", "--overlap=allow", "--place", place


def require_ticks_and_changes(stage, place):
    since = time.time() + 1
    wait_until(lambda: any(it > since for it in stage.dump("inventory", place).values()), "a later tick runs", 30)
    done = stage.attempt("schedule", "pause", "uk", timeout_s=30)
    require(done.returncode == 0, f"`schedule pause` fails: {last_line(done.stderr)}")
    return "ticks and changes go on"


def healthy_keeper(dead, stopped):
    """The keeper serves, and so do the schedule's place and at least two panels of five."""
    with Stage(4, 100) as stage:
        down = groups_on(stage.status(), dead)
        require([it for it in CANDIDATES if it in down] == stopped, f"the scene was not set: {dead} stop {down}")
        place = next(it for it in stage.places if it not in down)
        stage.command(*setting(stage, place))
        stage.kill(*dead)
        return require_ticks_and_changes(stage, place)


def set_without_the_keeper(has_schedule):
    with Stage(7, 100) as stage:
        status = stage.status()
        dead = status["registries"][0]["replicas"][:2]
        place = next(it for it in stage.places if it not in groups_on(status, dead))
        if has_schedule:
            stage.command(*setting(stage, place))
        stage.kill(*dead)
        done = stage.attempt(*setting(stage, place), timeout_s=30)
        require(done.returncode == 0, f"`schedule set` has not ended after 30 s: {last_line(done.stderr)}")
        return "another registry has taken the schedule"


def loss_beside_an_outage(lost):
    """The two dead nodes stop the third candidate's panel, and nothing else."""
    with Stage(14, 28) as stage:
        dead = next(it for it in stage.status()["registries"] if it["name"] == CANDIDATES[2])["replicas"][:2]
        stage.command(*setting(stage, "depot-3"))
        stage.kill(*dead)
        done = stage.attempt("place", "declare-lost", lost, "--force", timeout_s=60)
        require("is declared lost" in done.stderr, f"the scene was not set: {last_line(done.stderr)}")
        return require_ticks_and_changes(stage, "depot-3")


CASES = {
    "both-others-down": lambda: healthy_keeper(["n0", "n3"], CANDIDATES[1:]),
    "one-other-down": lambda: healthy_keeper(["n2", "n3"], CANDIDATES[2:]),
    "first-schedule": lambda: set_without_the_keeper(False),
    "later-schedule": lambda: set_without_the_keeper(True),
    "second-lost-and-third-down": lambda: loss_beside_an_outage(CANDIDATES[1]),
    "other-lost-and-third-down": lambda: loss_beside_an_outage("@registry-7"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
