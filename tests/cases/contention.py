#!/usr/bin/env python3
"""A transaction that keeps losing to another client. Arguments name the cases to run."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "promises"))
sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require, to_lines
from postgres import URL, Postgres
from stage import Stage, run_cases

PICK = """
from waypoint import rebind
def main():
    db = rebind("erp")
    with db.transaction():
        [row] = db.query("select qty from stock, pg_sleep(0.5)")
        db.execute("update stock set qty = $1", row["qty"] - 1)
    return "picked"
"""

# Ten timeouts of the binding are less than a minute, so a streak counts after 60 s.
RUSH = """
    do $$ begin
        while clock_timestamp() < statement_timestamp() + interval '70 s' loop
            update stock set qty = qty + 1;
            commit;
            perform pg_sleep(0.02);
        end loop;
    end $$
"""


# The block does not use these.
AUDIT = """
    create table audit (n int);
    create function tell() returns trigger language plpgsql as 'begin perform dblink_exec(''a'', ''b''); return null; end';
    create trigger tell after insert on audit for each row execute function tell()
"""


def during_a_rush(extension):
    with Postgres() as database, Stage(1, 2) as stage:
        database.sql(f"create extension {extension}; create table stock as select 0 as qty; {AUDIT}")
        binding = {"place": "depot-0", "postgres": URL, "timeout": 5}
        stage.command("resource", "bind", "erp", stdin=to_lines([binding]))
        (pick := stage.folder / "pick.py").write_text(PICK)
        run = stage.begin("run", pick, timeout_s=100)
        database.sql(RUSH)
        done = run.result()
        error = next((line for line in done.stderr.splitlines() if "SqlError" in line), done.stderr)
        require(done.returncode == 0, f"the agent has failed: {error}")
        return done.stdout.strip()


CASES = {
    "rush-beside-dblink": partial(during_a_rush, "dblink"),
    "rush-control": partial(during_a_rush, "hstore"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
