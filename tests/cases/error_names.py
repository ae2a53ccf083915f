#!/usr/bin/env python3
"""A program's own exception classes, with the names of the runtime's errors. Arguments name the cases to run."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require
from stage import Stage, run_cases

PROGRAM = """
from waypoint import receive, spawn

class NAME(Exception):
    pass

def quote(carrier):
    raise NAME(carrier)

def main():
    spawn(quote, "barge")
    return receive()
"""

UNDO = """
from waypoint import sleep, spawn

class NAME(Exception):
    pass

def book():
    try:
        sleep(100)
    finally:
        raise NAME("the booking could not be undone")

def main():
    child = spawn(book)
    sleep(0.2)
    child.cancel()
"""


def main_outlives_its_child(name):
    with Stage(3, 2) as stage:
        (program := stage.folder / "job.py").write_text(PROGRAM.replace("NAME", name))
        stage.launch(program, "b", [{"id": "a", "place": "depot-0", "args": []}])
        time.sleep(2)  # The child fails meanwhile.
        sent = stage.attempt("send", "b", "a", '"approved"')
        outcome = stage.results("b")["a"]
        story = f"`send` exits {sent.returncode}, and `main` gives {outcome.get('result') or outcome['error']['message']}"
        require(outcome.get("result") == "approved", story)
        return story


def failed_undo_is_reported(name):
    with Stage(3, 2) as stage:
        (program := stage.folder / "job.py").write_text(UNDO.replace("NAME", name))
        stage.launch(program, "b", [{"id": "a", "place": "depot-0", "args": []}])
        checked = stage.attempt("results", "b", "--wait", "--check")
        story = f"`results --check` exits {checked.returncode}"
        require(
            checked.returncode == 1 and "could not be undone" in checked.stdout,
            f"{story} with {checked.stdout}",
        )
        return story


CASES = {
    "own-cancelled": lambda: failed_undo_is_reported("Cancelled"),
    "own-other-name-in-an-undo": lambda: failed_undo_is_reported("Withdrawn"),
    "own-unsupported": lambda: main_outlives_its_child("Unsupported"),
    "own-other-name": lambda: main_outlives_its_child("NotOffered"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
