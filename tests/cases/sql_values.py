#!/usr/bin/env python3
"""Parameters that reach PostgreSQL as another value. Arguments name the cases to run."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "promises"))
sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require, to_lines
from postgres import URL, Postgres
from stage import Stage, run_cases

EARLIER = """
from datetime import timedelta
from waypoint import rebind
def main():
    rebind("erp").execute("update slots set opens = opens + $1", timedelta(minutes=-5))
"""

BOOK = """
from waypoint import rebind
def main(amount):
    rebind("erp").execute("insert into ledger values ($1)", amount)
"""


def run(schema, source, arguments, question):
    """Runs the program beside a database, and returns what psql then answers."""
    with Postgres() as database, Stage(1, 2) as stage:
        database.sql(schema)
        stage.command("resource", "bind", "erp", stdin=to_lines([{"place": "depot-0", "postgres": URL}]))
        (program := stage.folder / "job.py").write_text(source)
        stage.command("run", program, *arguments)
        return database.sql(question).strip()


def negative_timedelta(zone):
    schema = f"""
        alter database postgres set timezone = '{zone}';
        create table slots as select timestamptz '2024-03-31 10:00Z' as opens
    """
    opens = run(schema, EARLIER, [], "select (opens at time zone 'UTC')::time from slots")
    require(opens == "09:55:00", f"five minutes before 10:00 UTC is stored as {opens}")
    return opens


def digits(column):
    amount = "12345678901234.56"
    booked = run(f"create table ledger (amount {column})", BOOK, [amount], "select amount from ledger")
    require(booked == amount, f"the argument {amount} is stored as {booked}")
    return booked


CASES = {
    "negative-timedelta": partial(negative_timedelta, "Europe/Berlin"),
    "negative-timedelta-control": partial(negative_timedelta, "UTC"),
    "digits-into-numeric": partial(digits, "numeric(20, 2)"),
    "digits-into-numeric-control": partial(digits, "jsonb"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
