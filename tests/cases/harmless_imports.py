#!/usr/bin/env python3
"""`retry --code`, with no flag, for corrections that change nothing which has run. Arguments name the cases to run."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import last_line, main, require
from stage import Stage, run_cases

MAIN = """
from waypoint import rebind, travel

def main():
    travel("depot-1")
    return 12.5 * rebind("inventory").get("rate")
"""
USUAL = "import collections, dataclasses, datetime, decimal, json, logging, re\n"
CHILD_LOGGER = """
import logging
logging.getLogger(__name__).getChild("audit").setLevel(logging.INFO)
"""


def is_taken(top, added="", file="job.py"):
    with Stage(1, 2) as stage:
        (program := stage.folder / "job.py").write_text(top + MAIN)
        launch = {"id": "a", "place": "depot-0", "args": []}
        stage.launch(program, "b", [launch], "--on-failure", "hold")
        require(stage.results("b")["a"]["status"] == "held", "the launch is not held")
        corrected = stage.folder / file
        corrected.write_text(top + added + MAIN.replace('"rate"', '"rate", 1'))
        done = stage.attempt("retry", "b", "--code", corrected, timeout_s=60)
        require(done.returncode == 0, f"the correction is refused: {last_line(done.stderr)}")
        require(stage.results("b")["a"].get("result") == 12.5, "the result is wrong")
        return "the correction is taken"


CASES = {
    "logging": lambda: is_taken("", "import logging\n"),
    "logging-control": lambda: is_taken("", "import textwrap\n"),
    "email": lambda: is_taken("import random\n", "import email.utils\n"),
    "email-control": lambda: is_taken("import random\n"),
    "pathlib": lambda: is_taken(USUAL, "import pathlib\n"),
    "random": lambda: is_taken(USUAL, "import random\n"),
    "child-logger": lambda: is_taken(CHILD_LOGGER, file="fixed.py"),
    "child-logger-control": lambda: is_taken(CHILD_LOGGER),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
