#!/usr/bin/env python3
"""A program runs on a node of release 0.4, whose binary `WAYPOINT_0_4` names. Arguments name the cases to run."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import binary, execute, main, require, succeeded, to_lines
from stage import Stage, run_cases

PROGRAM = """
import builtins

def main(kind, text):
    return vars(builtins).get(kind, str)(text) * 2
"""


def builtin_is_found(node_is_old, command_is_old):
    new, old = binary(), os.environ.get("WAYPOINT_0_4")
    require(old, "this needs release 0.4 in WAYPOINT_0_4")
    os.environ["WAYPOINT"] = str(old if node_is_old else new)
    try:
        with Stage(1, 1) as stage:
            (program := stage.folder / "job.py").write_text(PROGRAM)
            command = [old if command_is_old else new, "launch", program, "--batch", "b"]
            line = to_lines([{"id": "a", "place": "depot-0", "args": ["int", "21"]}])
            succeeded(
                execute([*command, "--cluster", stage.folder / "cluster"], stdin=line, timeout_s=60)
            )
            outcome = stage.results("b")["a"]
    finally:
        os.environ["WAYPOINT"] = str(new)
    if outcome.get("error", {}).get("type") == "Unsupported":
        return "it is refused"
    story = f"it gives {outcome.get('result')!r}, and CPython 42"
    require(outcome.get("result") == 42, story)
    return story


CASES = {
    "new-command-old-node": lambda: builtin_is_found(True, False),
    "both-old": lambda: builtin_is_found(True, True),
    "both-new": lambda: builtin_is_found(False, False),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
