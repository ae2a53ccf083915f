"""Reads promises.md, which says which checks and tests answer for each promise."""

import collections
import re
from pathlib import Path

HERE = Path(__file__).resolve().parent
TEST_FOLDERS = [HERE.parents[1] / it for it in (".", "crates/cli/tests", "crates/place/tests")]
ROW = re.compile(r"^\| (P\d+) \|.*\|(.*)\|(.*)\|$", re.MULTILINE)

Promise = collections.namedtuple("Promise", "name checks tests")
PROMISES = [
    Promise(name, set(map(int, re.findall(r"\d+", checks))), re.findall("`(.*?)`", tests))
    for name, checks, tests in ROW.findall((HERE / "promises.md").read_text())
]


def judged_by(numbers):
    return [promise.name for promise in PROMISES if promise.checks & numbers]


def gaps(numbers):
    """Yields each way in which the list disagrees with the judge, which has these checks, or with the tree."""
    described = re.findall(r"^\| (\d+) \|", (HERE / "checks.md").read_text(), re.MULTILINE)
    for number in numbers ^ set(map(int, described)):
        yield f"check {number} is in only one of checks.md and verdict.py"
    for number in (it for it in numbers if not judged_by({it})):
        yield f"check {number} answers for no promise"
    for name, checks, tests in PROMISES:
        if not checks and not tests:
            yield f"{name} has neither a check nor a test"
        lacking = [it for it in tests if not any((each / it).exists() for each in TEST_FOLDERS)]
        for it in [*checks - numbers, *lacking]:
            yield f"{name} names {it}, which does not exist"


def show(numbers):
    """Returns an exit status."""
    found, judged = list(gaps(numbers)), judged_by(numbers)
    print("Only other tests show", *(it.name for it in PROMISES if it.name not in judged))
    print(*found, f"Histories are judged for {len(judged)} of {len(PROMISES)} promises.", sep="\n")
    return 2 if found else 0
