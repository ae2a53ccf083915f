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


CASES = {
    "own-unsupported": lambda: main_outlives_its_child("Unsupported"),
    "own-other-name": lambda: main_outlives_its_child("NotOffered"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
