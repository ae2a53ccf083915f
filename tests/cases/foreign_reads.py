#!/usr/bin/env python3
"""Reads from a read-only foreign server that send no notification. Arguments name the cases to run."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "promises"))
sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import last_line, main, require, to_lines
from postgres import URL, Postgres
from stage import Stage, run_cases

# The foreign server is the database itself.
SCHEMA = """
    create extension postgres_fdw;
    create server far foreign data wrapper postgres_fdw
        options (host '127.0.0.1', dbname 'postgres', options '-c default_transaction_read_only=on');
    create user mapping for public server far options (user 'postgres');
    create foreign table far_parties (role text) server far options (table_name 'parties');
"""
LABEL = """
    create function label() returns text language sql immutable as $$ select '{}' $$;
    create view parties as select label() as role
"""
RULE = """
    create table parties as select 'Consignee' as role;
    create rule announce as on insert to parties do also select {}('parties', 'added')
"""
NAMESAKE = """
    create schema alerts;
    create function alerts.{}(int) returns void language sql as $$ select pg_notify('alerts', '') $$;
    create function label() returns text language sql immutable as $$ select upper('consignee') $$;
    create view parties as select label() as role
"""


def is_read(parties):
    with Postgres() as database, Stage(1, 2) as stage:
        database.sql(SCHEMA + parties)
        stage.command("resource", "bind", "erp", stdin=to_lines([{"place": "depot-0", "postgres": URL}]))
        (program := stage.folder / "job.py").write_text(
            "from waypoint import rebind\n"
            "def main():\n    [row] = rebind('erp').query('select role from far_parties')\n"
        )
        done = stage.attempt("run", program)
        require(done.returncode == 0, f"the agent has failed: {last_line(done.stderr)}")
        return "the row is read"


CASES = {
    "label": partial(is_read, LABEL.format("Notify party")),
    "label-control": partial(is_read, LABEL.format("Consignee")),
    "rule-on-insert": partial(is_read, RULE.format("pg_notify")),
    "rule-control": partial(is_read, RULE.format("concat")),
    "namesake": partial(is_read, NAMESAKE.format("upper")),
    "namesake-control": partial(is_read, NAMESAKE.format("announce")),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
