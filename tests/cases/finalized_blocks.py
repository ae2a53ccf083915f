#!/usr/bin/env python3
"""`upgrade finalize` runs in the middle of a transaction block. Arguments name the cases to run."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "promises"))
sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require, to_lines, wait_until
from postgres import URL, Postgres
from releases import unfinalized
from stage import run_cases

PROGRAM = """
from enum import StrEnum
from waypoint import rebind
db = rebind("erp")

class Field(StrEnum):
    RATE = "rate"

def audit(**fields):
    db.execute("insert into audit values ($1)", repr(fields))

def main(is_enum):
    with db.transaction("read committed"):
        audit(**{Field.RATE if is_enum else "rate": 5})
        db.execute("do 'begin while not exists (table gate) loop perform pg_sleep(0.1); end loop; end'")
"""
SLEEPERS = "select pid from pg_stat_activity where wait_event = 'PgSleep'"


def block_ends(is_enum):
    with Postgres() as database, unfinalized(3, 1) as stage:
        database.sql("create table audit (fields text); create table gate ()")
        stage.command("resource", "bind", "erp", stdin=to_lines([{"place": "depot-0", "postgres": URL}]))
        (program := stage.folder / "job.py").write_text(PROGRAM)
        stage.launch(program, "b", [{"id": "a", "place": "depot-0", "args": [is_enum]}])
        wait_until(lambda: database.sql(SLEEPERS).strip(), "the block is at the gate")
        stage.command("upgrade", "finalize")
        database.sql("insert into gate default values")
        outcome, rows = stage.results("b")["a"], database.sql("select count(*) from audit").strip()
        story = f"the table has {rows} row, and the agent's end is {outcome.get('error') or outcome['status']}"
        require((outcome["status"], rows) == ("done", "1"), story)
        return story


CASES = {"enum-as-a-keyword": lambda: block_ends(True), "keyword-control": lambda: block_ends(False)}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
