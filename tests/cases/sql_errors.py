#!/usr/bin/env python3
"""Errors of a database that never reach the program. Arguments name the cases to run."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "promises"))
sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import by_id, main, require, to_lines
from postgres import URL, Postgres
from stage import Stage, run_cases

# A conflict that a function keeps raising is given up after a minute.
PATIENCE_S = 80

CLOSED_PERIOD = """
create table ledger (amount int);
create sequence tries;
create function refuse() returns trigger language plpgsql as $$ begin
    perform nextval('tries');
    raise 'the period is closed' using errcode = '{code}';
end $$;
create trigger closed before insert on ledger for each row execute function refuse();
"""

CLERK = """
from waypoint import SqlError, rebind
def main():
    try:
        rebind("erp").execute("insert into ledger values (5)")
    except SqlError as error:
        return error.sqlstate
"""


def raised(code):
    with Postgres() as database, Stage(1, 2) as stage:
        database.sql(CLOSED_PERIOD.format(code=code))
        stage.command("resource", "bind", "erp", stdin=to_lines([{"place": "depot-0", "postgres": URL}]))
        (clerk := stage.folder / "clerk.py").write_text(CLERK)
        stage.launch(clerk, "bookings", [{"id": "a", "place": "depot-0", "args": []}])
        outcomes = by_id(stage.attempt("results", "bookings", "--wait", timeout_s=PATIENCE_S).stdout)
        tries = database.sql("select last_value from tries").strip()
        require(outcomes, f"after {PATIENCE_S} s and {tries} tries, the agent has had no SqlError {code}")
        require(outcomes["a"].get("result") == code, f"the outcome is {outcomes['a']}")
        return f"SqlError {code} after {tries} tries"


CASES = {
    "raised-read-only": partial(raised, "25006"),
    "raised-read-only-control": partial(raised, "55000"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
