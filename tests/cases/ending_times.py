#!/usr/bin/env python3
"""When a launch that never started is said to have ended. Arguments name the cases to run."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import from_lines, main, require
from stage import Stage, run_cases


def ends_when_cancelled(*target):
    with Stage(3, 2) as stage:
        (program := stage.folder / "job.py").write_text("def main(): pass")
        stage.set_capacity("depot-1", 0)
        stage.launch(program, "b", [{"id": "a", "place": "depot-1", "args": []}])
        time.sleep(6)
        cancelled_at = time.time()
        stage.command("cancel", *target)
        stage.results("b")
        [listed] = from_lines(stage.command("list", "b", "--json"))
        late_s = listed["ended_at"] - cancelled_at
        story = f"`ended_at` is {late_s:+.1f} s from the call of `cancel`"
        require(late_s > -1, story)
        return story


CASES = {
    "batch-is-cancelled": lambda: ends_when_cancelled("b"),
    "launch-is-cancelled": lambda: ends_when_cancelled("b", "a"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
