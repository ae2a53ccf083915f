#!/usr/bin/env python3
"""Transaction blocks that read the time often. Arguments name the cases to run."""

import sys
from itertools import pairwise
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "promises"))
sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require, to_lines
from postgres import URL, Postgres
from stage import Stage, run_cases

STAMPS = """
from waypoint import now, rebind
db = rebind("db")

def main(readings):
    with db.transaction():
        times = [now() for _ in range(readings)]
        db.execute("insert into spans values ($1, $2)", round(times[0] * 1e6), round(times[-1] * 1e6))
"""
TIMED = """
from waypoint import now, rebind
db = rebind("db")

def main(readings):
    with db.transaction(deadline=7):
        times = [now() for _ in range(readings)]
        db.execute("insert into spans select 0, $1 from pg_sleep(4)", len(times))
"""


def launch(stage, database, source, readings, count):
    database.sql("create table spans (first int8, last int8)")
    stage.command("resource", "bind", "db", stdin=to_lines([{"place": "depot-0", "postgres": URL}]))
    (program := stage.folder / "job.py").write_text(source)
    stage.launch(program, "b", [{"id": f"a{n}", "place": "depot-0", "args": [readings]} for n in range(count)])
    return stage.results("b", timeout_s=120)


def times_differ(readings):
    with Postgres() as database, Stage(1, 1) as stage:
        launch(stage, database, STAMPS, readings, 6)
        spans = sorted(tuple(map(int, it.split("|"))) for it in database.sql("table spans").split())
        shared = sum(later[0] <= earlier[1] for earlier, later in pairwise(spans))
        story = f"{shared} of {len(spans)} blocks have written times that another has too"
        require(spans and not shared, story)
        return story


def meets_its_deadline(readings):
    with Postgres() as database, Stage(1, 1) as stage:
        outcome = launch(stage, database, TIMED, readings, 1)["a0"]
        require(outcome["status"] == "done", f"it fails with {outcome.get('error', {}).get('type')}")
        return "it commits"


CASES = {
    "shared": lambda: times_differ(150_000),
    "shared-control": lambda: times_differ(90_000),
    "deadline": lambda: meets_its_deadline(100),
    "deadline-control": lambda: meets_its_deadline(0),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
