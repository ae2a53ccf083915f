#!/usr/bin/env python3
"""Forcing out two dead nodes of one place, as the guide to giving it up says. Arguments name the cases to run."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import last_line, main, require
from stage import Stage, run_cases


def force_out(wait_s):
    """depot-1 is on n1, n2 and n3, and n1 leads it. The second command comes from another terminal."""
    with Stage(6, 6) as stage:
        time.sleep(3)
        stage.kill("n2", "n3")
        time.sleep(wait_s)
        first = stage.begin("node", "remove", "n2", "--force", timeout_s=30)
        time.sleep(2)
        second = stage.attempt("node", "remove", "n3", "--force", timeout_s=30)
        first.result()
        leader = stage.place_status()["depot-1"]["leader"]
        require(second.returncode is not None, f"the removal waits after 30 s, and `status` says that {leader} leads")
        require("depot-1" in last_line(second.stderr), f"depot-1 is not named: {last_line(second.stderr)}")
        return "the removal names depot-1 as lost"


CASES = {"removal-just-after-two-deaths": lambda: force_out(0), "removal-control": lambda: force_out(4)}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
