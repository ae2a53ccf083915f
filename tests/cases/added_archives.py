#!/usr/bin/env python3
"""A program adds a zip file to `sys.path` itself. Arguments name the cases to run."""

import sys
import zipfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require
from stage import Stage, run_cases

PROGRAM = """
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(__file__), {!r}))
try:
    from tariffs import RATE
except ImportError:
    RATE = 0

def main():
    return RATE
"""


def is_imported_or_refused(path):
    with Stage(1, 2) as stage:
        (stage.folder / "vendor").mkdir()
        (stage.folder / "vendor" / "tariffs.py").write_text("RATE = 5")
        with zipfile.ZipFile(stage.folder / "vendor.zip", "w") as archive:
            archive.writestr("tariffs.py", "RATE = 5")
        (program := stage.folder / "job.py").write_text(PROGRAM.format(path))
        done = stage.attempt("run", program, timeout_s=60)
        if "Unsupported" in done.stderr:
            return "the import is refused"
        story = f"it gives {done.stdout.strip()}, and CPython 5"
        require(done.stdout.strip() == "5", story)
        return story


CASES = {
    "zip-file": lambda: is_imported_or_refused("vendor.zip"),
    "folder-control": lambda: is_imported_or_refused("vendor"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
