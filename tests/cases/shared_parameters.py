#!/usr/bin/env python3
"""An SQL parameter that a statement uses twice, or whose type is not plain to see. Arguments name the cases to run."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "promises"))
sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require, to_lines
from postgres import URL, Postgres
from stage import Stage, run_cases

SCHEMA = """
    create table orders (id int, total numeric(20, 2), lines jsonb[], last_change jsonb);
    insert into orders values (1, 0, '{}', null)
"""


def after(statement, value, question):
    """Has an agent run the statement with that parameter, and returns what psql then answers."""
    with Postgres() as database, Stage(1, 2) as stage:
        database.sql(SCHEMA)
        stage.command("resource", "bind", "erp", stdin=to_lines([{"place": "depot-0", "postgres": URL}]))
        source = f"from waypoint import rebind\ndef main():\n    rebind('erp').execute({statement!r}, {value!r})\n"
        (program := stage.folder / "job.py").write_text(source)
        done = stage.attempt("run", program)
        require(done.returncode == 0 or "TypeError" in done.stderr, done.stderr)
        return None if done.returncode else database.sql(question).strip()


def appended(statement):
    lines = after(statement, [{"sku": 1}, {"sku": 2}], "select to_jsonb(lines) from orders")
    require(lines in (None, '[{"sku": 1}, {"sku": 2}]'), f"two lines were appended, and the column has {lines}")
    return lines or "it raises TypeError"


def booked(statement, value=12345678901234.56):
    total = after(statement, value, "select total from orders")
    require(total in (None, "12345678901234.56"), f"12345678901234.56 is stored as {total}")
    return total or "it raises TypeError"


CASES = {
    "list-used-twice": partial(appended, "update orders set lines = lines || $1, last_change = to_jsonb($1)"),
    "list-converted-first": partial(appended, "update orders set last_change = to_jsonb($1), lines = lines || $1"),
    "list-control": partial(appended, "update orders set lines = lines || $1"),
    "float-with-a-guard": partial(booked, "update orders set total = $1::numeric where $1 > 0"),
    "float-in-values": partial(booked, "update orders set total = v.total from (values ($1)) as v (total)"),
    "float-with-a-default": partial(booked, "update orders set total = coalesce($1, 0)"),
    "float-in-a-list": partial(booked, "update orders set total = it from unnest($1) as it", [12345678901234.56]),
    "float-control": partial(booked, "update orders set total = $1"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
