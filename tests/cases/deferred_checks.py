#!/usr/bin/env python3
"""PostgreSQL's own deferred checks, under the driver's settings. Arguments name the cases to run."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "promises"))
sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import last_line, main, require, to_lines
from postgres import URL, Postgres
from stage import Stage, run_cases

BAYS = """
create function tidy(text) returns text immutable language sql as 'select lower($1)';
create function bay_key(text) returns text immutable language plpgsql as 'begin return {prefix}tidy($1); end';
create table bays (name text, exclude (bay_key(name) with =) deferrable initially deferred);
insert into bays values ('a')
"""
RENAME = ["insert into bays values ('A')", "delete from bays where name = 'a'"]
UNDO = ["insert into bays values ('a')", "delete from bays where name = 'A'"]

CLERK = f"""
from waypoint import rebind
def main():
    with rebind("erp").transaction() as erp:
        for sql in {RENAME}:
            erp.execute(sql)
"""


def exclusion(prefix):
    with Postgres() as database, Stage(1, 2) as stage:
        database.sql(BAYS.format(prefix=prefix))
        for statements in RENAME, UNDO:
            database.sql("; ".join(statements))
        stage.command("resource", "bind", "erp", stdin=to_lines([{"place": "depot-0", "postgres": URL}]))
        (clerk := stage.folder / "clerk.py").write_text(CLERK)
        done = stage.attempt("run", clerk)
        error = next((line for line in done.stderr.splitlines() if "SqlError" in line), last_line(done.stderr))
        require(done.returncode == 0, f"psql commits the transaction, but the agent gets {error}")
        return f"the bay is {database.sql('select name from bays').strip()}"


CASES = {"exclusion": partial(exclusion, ""), "exclusion-control": partial(exclusion, "public.")}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
