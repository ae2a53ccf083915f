#!/usr/bin/env python3
"""What the Python client ships with a program. Arguments name the cases to run."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python"))
sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require
from stage import Stage, run_cases
from waypoint.client import Client

TARIFFS = """
from importlib.resources import files
def count():
    return files("tariffs").joinpath("all.csv").read_bytes().count(b"\\n")
"""
TARIFF = b"AB,CD,12.50,EUR\n"


def large_data_file(mebibytes):
    rows = (mebibytes << 20) // len(TARIFF)
    with Stage(1, 2) as stage, Client(stage._config) as client:
        (package := stage.folder / "program" / "tariffs").mkdir(parents=True)
        (package / "__init__.py").write_text(TARIFFS)
        (package / "all.csv").write_bytes(TARIFF * rows)
        (program := package.with_name("job.py")).write_text("import tariffs\ndef main(): return tariffs.count()\n")
        require(int(stage.command("run", program, timeout_s=60)) == rows, "the command does not ship the file whole")
        client.launch(program, "quotes", [("a", "depot-0", [])])
        seen = client.outcome("quotes", "a", timeout=60).check()
        require(seen == rows, f"the launch is done, and has seen {seen} of the file's {rows} rows")
        return f"{seen} rows"


CASES = {
    "large-data-file": partial(large_data_file, 26),
    "large-data-file-control": partial(large_data_file, 23),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
