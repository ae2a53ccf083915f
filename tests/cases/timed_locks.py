#!/usr/bin/env python3
"""Many agents add to one row of a database, and the nodes' syncs take up to 10 ms. Arguments name the cases to run. They need `cc`."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "promises"))
sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import AGENTS, execute, main, require, require_all_done, succeeded, to_lines
from postgres import URL, Postgres
from stage import Stage, run_cases

PROGRAM = """
from waypoint import rebind

def main(key, deadline):
    for _ in range(25):
        with rebind("erp").transaction("read committed", deadline=deadline) as db:
            db.execute("update totals set total = total + 1 where key = $1", key)
"""
SLOWDOWN_MAX = 2


def deadline_costs_little(rows):
    with Postgres() as database, Stage(3, 1) as stage:
        database.sql("alter system set fsync = off")
        database.sql("select pg_reload_conf()")
        database.sql(f"create table totals as select key, 0 as total from generate_series(0, {rows}) as key")
        library = stage.folder / "syncs.so"
        succeeded(execute(["cc", "-shared", "-fPIC", "-o", library, AGENTS / "disks" / "syncs.c"]))
        for node in stage.nodes:
            stage.terminate(node)
            stage.environment[node] = {"LD_PRELOAD": str(library)}
            stage.heal()
        stage.command("resource", "bind", "erp", stdin=to_lines([{"place": "depot-0", "postgres": URL}]))
        (program := stage.folder / "job.py").write_text(PROGRAM)

        def seconds(batch, deadline):
            launches = [{"id": f"a{it}", "place": "depot-0", "args": [it % rows, deadline]} for it in range(16)]
            stage.launch(program, batch, launches)
            began = time.monotonic()
            require_all_done(stage.results(batch, timeout_s=120), [it["id"] for it in launches])
            return time.monotonic() - began

        rounds = [(seconds(f"plain-{it}", None), seconds(f"timed-{it}", 600)) for it in range(3)]
        plain_s, timed_s = map(min, zip(*rounds, strict=True))
        story = f"400 transactions take {timed_s:.1f} s with a deadline, and {plain_s:.1f} s without"
        require(timed_s < SLOWDOWN_MAX * plain_s, story)
        return story


CASES = {"one-row": lambda: deadline_costs_little(1), "own-rows-control": lambda: deadline_costs_little(16)}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
