#!/usr/bin/env python3
"""`retry --code` for a launch that has cancelled a child. Arguments name the cases to run."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require, wait_until
from stage import Stage, run_cases

PROGRAM = """
from waypoint import AgentFailed, agent, sleep, spawn, travel

def quote():
    travel("depot-1")
    sleep(100)

def main():
    child = START(quote)
    try:
        child.join(timeout=0.2)
    except TimeoutError:
        child.cancel()
    sleep(0)
    price = {}["list"]
    try:
        return child.join()
    except AgentFailed:
        return price
"""


def correction_is_taken_or_refused(start):
    with Stage(3, 2) as stage:
        (program := stage.folder / "job.py").write_text(PROGRAM.replace("START", start))
        stage.launch(
            program, "b", [{"id": "a", "place": "depot-0", "args": []}], "--on-failure", "hold"
        )
        require(stage.results("b")["a"]["status"] == "held", "`main` is not held")
        wait_until(lambda: stage.place_status()["depot-1"]["agents"] == 0, "the child has ended")
        time.sleep(1)  # Its home hears of that.
        program.write_text(program.read_text().replace('{}["list"]', '{}.get("list", 7)'))
        if stage.attempt("retry", "b", "--code", program).returncode == 1:
            return "the correction is refused"
        stage.results("b")
        stage.command("retry", "b")
        outcome = stage.results("b")["a"]
        story = f"the correction is taken, and the launch is {outcome['status']}"
        require(outcome.get("result") == 7, f"{story}: {outcome.get('error', {}).get('message')}")
        return story


CASES = {
    "inner-child": lambda: correction_is_taken_or_refused("agent"),
    "spawned-child": lambda: correction_is_taken_or_refused("spawn"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
