#!/usr/bin/env python3
"""One insert of many rows, whose parameters' types must be found. Arguments name the cases to run."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "promises"))
sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require, to_lines
from postgres import URL, Postgres
from stage import Stage, run_cases

INSERT = """
from waypoint import rebind
def main():
    rows = ", ".join(f"(${{2 * row + 1}}, to_jsonb(${{2 * row + 2}}))" for row in range({rows}))
    rebind("erp").execute("insert into orders values " + rows, *[{total!r}, {detail!r}] * {rows})
"""


def inserted(total, detail, rows):
    with Postgres() as database, Stage(1, 2) as stage:
        database.sql("create table orders (total numeric(20, 2), detail jsonb)")
        stage.command("resource", "bind", "erp", stdin=to_lines([{"place": "depot-0", "postgres": URL}]))
        (program := stage.folder / "job.py").write_text(INSERT.format(total=total, detail=detail, rows=rows))
        stage.command("run", program)
        right = int(database.sql(f"select count(*) from orders where total = {total}"))
        require(right == rows, f"only {right} of {rows} rows have the total {total}")
        return f"{rows} rows"


CASES = {
    "many-lists": partial(inserted, 1, [{"sku": 1}], 200),
    "many-lists-control": partial(inserted, 1, [{"sku": 1}], 10),
    "many-floats": partial(inserted, 12345678901234.56, 1 / 3, 200),
    "many-floats-control": partial(inserted, 12345678901234.56, 1 / 3, 10),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
