#!/usr/bin/env python3
"""Many ticks that come due at once. Arguments name the cases to run. They need `cc`."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require, wait_until
from known import shim
from releases import unfinalized
from stage import Stage, run_cases
from waiting_ticks import set_schedule, ticks


def catch_up(minutes, cluster):
    """The nodes return with clocks that show so long an outage. Returns the seconds of CPU, and those that `set` takes."""
    with cluster(3, 3) as stage:
        set_schedule(stage, "* * * * *", "--place=depot-0", "--overlap=allow")
        clock = {"LD_PRELOAD": shim(stage.folder, "-DCLOCK"), "CLOCK_AHEAD_S": str(60 * minutes)}
        stage.kill(*stage.nodes)
        stage.environment.update(dict.fromkeys(stage.nodes, clock))
        stage.heal()
        wait_until(lambda: ticks(stage, "depot-0"), "a tick runs", 100)
        asked = time.monotonic()
        stage.command("schedule", "set", "uk", stage.folder / "stamp.py", "--cron=* * * * *", timeout_s=200)
        set_s = time.monotonic() - asked
        wait_until(lambda: len(ticks(stage, "depot-0")) >= minutes, "all have run", 200)
        return stage.cpu_s(), set_s


def costs_in_proportion(cluster):
    """It compares two runs' CPU, and so depends little on the machine."""
    (few, _), (many, set_s) = catch_up(15, cluster), catch_up(240, cluster)
    figure = f"15 ticks took {few:.1f} s of CPU and 240 took {many:.1f} s, with {set_s:.1f} s for `schedule set`"
    require(many < 16 * few, figure)
    return figure


CASES = {
    "four-hours": lambda: costs_in_proportion(Stage),
    "before-finalize-control": lambda: costs_in_proportion(unfinalized),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
