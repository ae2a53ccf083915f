#!/usr/bin/env python3
"""Errors of a database that never reach the program. Arguments name the cases to run."""

import contextlib
import socket
import sys
import threading
import time
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "promises"))
sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import by_id, main, require, to_lines, wait_until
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

TIMEOUT_S = 2
LOCKED_S = 12

IMPATIENT = """
from waypoint import SqlError, rebind
def main(lock_timeout, sql):
    erp = rebind("erp")
    try:
        with erp.transaction():
            erp.execute(f"set local lock_timeout = '{lock_timeout}'")
            erp.execute(sql)
    except SqlError as error:
        return error.sqlstate
    return "committed"
"""

LINK_BYTES_PER_S = 250_000

READER = """
from waypoint import SqlError, rebind
def main(rows):
    try:
        return len(rebind("erp").query("select repeat('x', 1000) from generate_series(1, $1)", rows))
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


def own_lock_timeout(lock_timeout, sql, check="immediate"):
    with Postgres() as database, Stage(1, 2) as stage:
        database.sql(f"""
            create table stock (sku int primary key, qty int);
            create table orders (sku int references stock deferrable initially {check});
            insert into stock values (1, 40)
        """)
        binding = {"place": "depot-0", "postgres": URL, "timeout": TIMEOUT_S}
        stage.command("resource", "bind", "erp", stdin=to_lines([binding]))
        (clerk := stage.folder / "clerk.py").write_text(IMPATIENT)
        holding = f"select from stock for update; select pg_sleep({LOCKED_S})"
        (holder := threading.Thread(target=database.sql, args=[holding])).start()
        sleepers = "select count(*) from pg_stat_activity where wait_event = 'PgSleep'"
        wait_until(lambda: int(database.sql(sleepers)), "the row is locked")
        stage.launch(clerk, "bookings", [{"id": "a", "place": "depot-0", "args": [lock_timeout, sql]}])
        result = stage.results("bookings", timeout_s=60)["a"].get("result")
        holder.join()
        require(result == "55P03", f"with a lock_timeout of {lock_timeout}, it waited {LOCKED_S} s and is {result}")
        return f"SqlError {result}"


def carry(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            destination.sendall(data)
            time.sleep(len(data) / LINK_BYTES_PER_S)
    for end in source, destination:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def relay(listener):
    """A link to the database that is slow, and loses nothing."""
    with contextlib.suppress(OSError):
        while True:
            ends = listener.accept()[0], socket.create_connection(("127.0.0.1", 5432))
            for pair in ends, ends[::-1]:
                threading.Thread(target=carry, args=pair, daemon=True).start()


def slow_link(rows):
    with Postgres(), socket.create_server(("127.0.0.1", 0)) as listener, Stage(1, 2) as stage:
        threading.Thread(target=relay, args=[listener], daemon=True).start()
        url = URL.replace("5432", str(listener.getsockname()[1]))
        binding = {"place": "depot-0", "postgres": url, "timeout": TIMEOUT_S}
        stage.command("resource", "bind", "erp", stdin=to_lines([binding]))
        (reader := stage.folder / "reader.py").write_text(READER)
        stage.launch(reader, "reports", [{"id": "a", "place": "depot-0", "args": [rows]}])
        outcomes = by_id(stage.attempt("results", "reports", "--wait", timeout_s=PATIENCE_S).stdout)
        require(outcomes, f"after {PATIENCE_S} s, the agent has had neither its rows nor 57014")
        require(outcomes["a"].get("result") in (rows, "57014"), f"the outcome is {outcomes['a']}")
        return f"the result is {outcomes['a']['result']}"


UPDATE, ORDER = "update stock set qty = 0", "insert into orders values (1)"

CASES = {
    "rows-over-a-slow-link": partial(slow_link, 1000),
    "rows-over-a-slow-link-control": partial(slow_link, 300),
    "long-lock-timeout": partial(own_lock_timeout, "3s", UPDATE),
    "long-lock-timeout-control": partial(own_lock_timeout, "1s", UPDATE),
    "lock-timeout-at-commit": partial(own_lock_timeout, "1s", ORDER, "deferred"),
    "lock-timeout-at-commit-control": partial(own_lock_timeout, "1s", ORDER),
    "raised-read-only": partial(raised, "25006"),
    "raised-read-only-control": partial(raised, "55000"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
