#!/usr/bin/env python3
"""Schedules after the clocks have been mended. Arguments name the cases to run. They need `cc`."""

import struct
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import execute, main, succeeded
from releases import unfinalized
from stage import Stage, run_cases
from tick_clocks import HOUR_S, require_no_bills, set_daily

CLOCK = Path(__file__).resolve().parent.parent / "promises" / "clock.c"


def set_after_the_mending(cluster, ahead_s=-2 * HOUR_S):
    """The nodes start before their machines have learnt the time. n3 has no replica."""
    with cluster(4, 1) as stage:
        succeeded(execute(["cc", "-shared", "-fPIC", "-o", library := stage.folder / "clock.so", CLOCK]))
        (offset := stage.folder / "offset").write_bytes(struct.pack("q", ahead_s))
        for node in stage.nodes:
            stage.terminate(node)
            stage.environment[node] = {"LD_PRELOAD": str(library), "CLOCK_OFFSET": str(offset)}
            stage.heal()
        with offset.open("r+b") as file:
            file.write(struct.pack("q", 0))
        require_no_bills(stage, "no schedule")
        set_daily(stage, -HOUR_S)
        return require_no_bills(stage, "an hour before it was set")


CASES = {
    "set-before-finalize": lambda: set_after_the_mending(unfinalized),
    "never-wrong-control": lambda: set_after_the_mending(unfinalized, 0),
    "finalized-control": lambda: set_after_the_mending(Stage),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
