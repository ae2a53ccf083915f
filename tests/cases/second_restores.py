#!/usr/bin/env python3
"""A cluster that is restored from the backup of a restored one. Arguments name the cases to run."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "promises"))
sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require, to_lines
from keys import start_from
from postgres import URL, Postgres
from stage import Stage, run_cases

BOOK = """
from waypoint import InDoubt, rebind, receive
def main():
    db = rebind("erp")
    db.query("select 1")
    receive()
    try:
        db.execute("insert into bookings select 1 from pace, pg_sleep(pace.seconds)", deadline=2)
    except (TimeoutError, InDoubt) as error:
        return type(error).__name__
    return "booked"
"""


def restore(stage, backup):
    start_from(stage, backup)
    stage.command("status", "--wait", timeout_s=40)
    stage.command("resource", "resume", "erp", "--place", "depot-0")


def booked_before(restores):
    with Postgres() as database, Stage(1, 2) as stage:
        database.sql("create table bookings (id int); create table pace as select 0 as seconds")
        stage.command("resource", "bind", "erp", stdin=to_lines([{"place": "depot-0", "postgres": URL}]))
        (book := stage.folder / "book.py").write_text(BOOK)
        stage.launch(book, "orders", [{"id": "a", "place": "depot-0", "args": []}])

        def answer():
            stage.command("send", "orders", "a", "1")
            return stage.results("orders")["a"].get("result")

        for number in range(restores):
            stage.command("backup", backup := stage.folder / f"backup-{number}", timeout_s=40)
            require(number or answer() == "booked", "the original cluster has not booked it")
            restore(stage, backup)
        database.sql("update pace set seconds = 5")
        stage.command("cluster", "resume")
        raised, count = answer(), database.sql("select count(*) from bookings").strip()
        require(raised == "InDoubt", f"the call gives {raised}, and the database has {count} booking")
        return raised


CASES = {
    "deadline-after-two-restores": partial(booked_before, 2),
    "deadline-after-one-restore": partial(booked_before, 1),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
