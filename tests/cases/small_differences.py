#!/usr/bin/env python3
"""Programs that differ from CPython 3.11 with no `Unsupported`. Arguments name the cases to run."""

import json
import sys
import tempfile
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import execute, last_line, main, require, succeeded, waypoint
from stage import run_cases

# Each has the program, and what stands for `TRIGGER` in the case and in its control.
PROGRAMS = {
    "errno-in-an-enum": (
        """
import enum
class Code(enum.IntEnum):
    TIMED_OUT = 110
def main():
    try:
        raise OSError(TRIGGER, "the scale does not answer")
    except TimeoutError:
        return "try again"
    except OSError:
        return "give up"
""",
        "Code.TIMED_OUT",
        "110",
    ),
    "caller-of-a-comprehension": (
        """
import io, logging
def main():
    log = logging.Logger("audit")
    log.addHandler(handler := logging.StreamHandler(lines := io.StringIO()))
    handler.setFormatter(logging.Formatter("%(funcName)s"))
    TRIGGER
    return lines.getvalue()
""",
        "[log.error(sku) for sku in ['bolts']]",
        "for sku in ['bolts']: log.error(sku)",
    ),
    "lazy-text-in-csv": (
        """
import csv, io
class Lazy:
    TRIGGER = property(lambda self: str)
    def __str__(self):
        return "bolts"
def main():
    csv.writer(file := io.StringIO()).writerow([Lazy()])
    return file.getvalue()
""",
        "__class__",
        "kind",
    ),
    "starred-rest": (
        """
class Pages:
    def __iter__(self):
        self.rest = iter([1, 2, 3])
        return TRIGGER
    def __next__(self):
        return next(self.rest)
def main():
    first, *rest = Pages()
    return [first, rest]
""",
        "self",
        "self.rest",
    ),
}


def compare(source):
    require(sys.version_info[:2] == (3, 11), "this needs CPython 3.11")
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "job.py").write_text(source)
        oracle = [sys.executable, "-Bc", "import job, json; print(json.dumps(job.main()))"]
        expected = json.loads(succeeded(execute(oracle, cwd=folder, timeout_s=30)))
        done = waypoint("run", "job.py", cwd=folder, timeout_s=60)
    if "Unsupported:" in done.stderr:
        return "it is refused"
    require(done.returncode == 0, f"it fails, and CPython gives {expected!r}: {last_line(done.stderr)}")
    seen = json.loads(done.stdout)
    require(seen == expected, f"it gives {seen!r}, and CPython {expected!r}")
    return repr(seen)


CASES = {
    name + suffix: partial(compare, source.replace("TRIGGER", text))
    for name, (source, *texts) in PROGRAMS.items()
    for suffix, text in zip(["", "-control"], texts, strict=True)
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
