#!/usr/bin/env python3
"""A package's folders, as an agent sees them. Arguments name the cases to run."""

import json
import sys
import tempfile
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import last_line, main, require, waypoint
from stage import run_cases

TARIFFS = """
import os
def overrides():
    return os.listdir(os.path.join(os.path.dirname(__file__), "overrides"))
"""


def listing(names):
    with tempfile.TemporaryDirectory() as folder:
        (overrides := Path(folder, "tariffs", "overrides")).mkdir(parents=True)
        for name in names:
            (overrides / name).write_text("AB,CD,12.50\n")
        overrides.with_name("__init__.py").write_text(TARIFFS)
        overrides.with_name("standard.csv").write_text("AB,CD,14.00\n")
        Path(folder, "job.py").write_text("import tariffs\ndef main(): return tariffs.overrides()\n")
        done = waypoint("run", "job.py", cwd=folder, timeout_s=60)
    if "Unsupported:" in done.stderr:
        return "it is refused"
    require(done.returncode == 0, f"it fails, and CPython gives {names}: {last_line(done.stderr)}")
    require(json.loads(done.stdout) == names, f"it gives {done.stdout.strip()}, and CPython {names}")
    return str(names)


CASES = {"empty-folder": partial(listing, []), "empty-folder-control": partial(listing, ["may.csv"])}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
