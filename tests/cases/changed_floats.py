#!/usr/bin/env python3
"""Statements that have a float of over 15 digits. Arguments name the cases to run."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "promises"))
sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import last_line, main, require, to_lines
from postgres import URL, Postgres
from stage import Stage, run_cases

SCHEMA = """
    create table orders (id int, total numeric, weight float8, boxes int, size text, serial bigint, note jsonb);
    insert into orders (id, total) values (1, 0)
"""
LONG = 12345678901234.56


def stores(expected, columns, statement, *values):
    """Has an agent run the statement, and then asks psql for those columns."""
    with Postgres() as database, Stage(1, 2) as stage:
        database.sql(SCHEMA)
        stage.command("resource", "bind", "erp", stdin=to_lines([{"place": "depot-0", "postgres": URL}]))
        (program := stage.folder / "job.py").write_text(
            "from math import nan\nfrom waypoint import rebind\n"
            f"def main():\n    rebind('erp').execute({statement!r}, *{values!r})\n"
        )
        done = stage.attempt("run", program)
        require(done.returncode == 0, f"the agent has failed: {last_line(done.stderr)}")
        stored = database.sql(f"select {columns} from orders").strip()
        require(stored == expected, f"`{columns}` is {stored}, and not {expected}")
        return stored


def beside_a_note(weight):
    statement = "update orders set boxes = $1, size = $2, note = jsonb_build_object('kg', $3)"
    return stores("2|7", "boxes, size", statement, 2.5, 7.0, weight)


def beside_a_column(weight):
    statement = "update orders set boxes = v.boxes, weight = v.kg from (values ($1, $2)) as v (boxes, kg)"
    return stores("2", "boxes", statement, 2.5, weight)


def a_third_of_three(expression, rest="", share=1 / 3):
    return stores("1", "boxes", f"update orders set boxes = floor({expression}) {rest}", share)


def converted_at(rate):
    rows = ", ".join(f"({row}, ${row} * $1)" for row in range(2, 302))
    return stores("300", "count(weight)", f"insert into orders (id, weight) values {rows}", rate, *range(300))


def booked(statement, *values):
    return stores(str(LONG), "total::numeric(20, 2)", statement, LONG, *values)


FROM_VALUES = "update orders set total = v.total from (values (1, $1), (2, $2)) as v (id, total) where v.id = 1"
CASES = {
    "short-beside-a-note": partial(beside_a_note, 0.1 + 0.2),
    "short-beside-a-note-control": partial(beside_a_note, 0.3),
    "short-in-another-column": partial(beside_a_column, 0.1 + 0.2),
    "short-in-another-column-control": partial(beside_a_column, 0.3),
    "product-in-parentheses": partial(a_third_of_three, "3 * ($1)"),
    "product-with-a-default": partial(a_third_of_three, "3 * coalesce($1, 0)"),
    "product-of-a-list": partial(a_third_of_three, "3 * share", "from unnest($1) as share", [1 / 3]),
    "product-control": partial(a_third_of_three, "3 * $1"),
    "product-with-a-numeric": partial(a_third_of_three, "3.0 * $1"),
    "whole-number": partial(stores, str(2**60), "serial", "update orders set serial = $1", 2.0**60),
    "one-rate-for-many-rows": partial(converted_at, 1 / 1.0834),
    "one-rate-control": partial(converted_at, 0.923),
    "rounded-by-a-guarded-fee": partial(booked, "update orders set total = total + $1 - $2 where $2 >= 0", 0.0),
    "rounded-by-a-fee": partial(booked, "update orders set total = total + $1 - $2", 0.0),
    "fee-control": partial(booked, "update orders set total = total + $1::numeric - $2::numeric where $2 >= 0", 0.0),
    "rounded-by-a-nan": partial(booked, FROM_VALUES, float("nan")),
    "rounded-by-a-short-one": partial(booked, FROM_VALUES, 2.5),
    "values-control": partial(booked, FROM_VALUES.replace("$1), (2, $2", "$1::numeric), (2, $2::numeric"), 2.5),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
