#!/usr/bin/env python3
"""A program picks the functions out of all that `math` has. Arguments name the cases to run."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import last_line, main, require
from stage import Stage, run_cases

PROGRAM = """
import inspect, math

def main():
    functions = {}
    assert functions["floor"](2.5) == 2 and "pi" not in functions
"""
BY_NAME = "{name: getattr(math, name) for name in dir(math) if %s callable(getattr(math, name))}"


def runs(expression):
    with Stage(1, 2) as stage:
        (program := stage.folder / "job.py").write_text(PROGRAM.format(expression))
        done = stage.attempt("run", program, timeout_s=60)
        require(done.returncode == 0, f"the agent has failed: {last_line(done.stderr)}")
        return "it runs"


CASES = {
    "getmembers": partial(runs, "dict(inspect.getmembers(math, callable))"),
    "dir": partial(runs, BY_NAME % ""),
    "dir-control": partial(runs, BY_NAME % "name[0] != '_' and"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
