#!/usr/bin/env python3
"""A place that holds more than a node's memory is declared lost, on hosts of 1 GB. Arguments name the cases to run."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))
os.environ["HOST_MB"] = "1074"

from harness import from_lines, main, require, wait_until
from runaway import Hosts, pretend_a_small_host
from stage import run_cases

LOST = "depot-1"
# They come to 600 MB, and go in small batches so that only the loss can fill a node.
BATCHES, LAUNCHES = 12, 100
PROGRAM = """
from waypoint import me, rebind, send, sleep, travel
def main(kind):
    cargo = "x" * 500_000
    if kind == "result":
        return cargo
    if kind == "mail":
        send(me(), cargo)
    else:
        print(cargo)
    del cargo
    travel("depot-1")
    rebind("scratch").add("ready", 1)
    sleep(9999)
"""


def lose(kind, home):
    with Hosts() as hosts:

        def count(name):
            listed = from_lines(hosts.attempt("batches", "--json").stdout)
            return sum(it[name] for one in listed for it in one["batches"] if it["name"].startswith("b"))

        def count_ready():
            rows = from_lines(hosts.attempt("table", "dump", "scratch").stdout)
            return count("done") + sum(row["value"] for row in rows)

        (program := hosts.folder / "job.py").write_text(PROGRAM)
        for batch in range(1, BATCHES + 1):
            hosts.launch(program, f"b{batch}", [{"id": f"a{it}", "place": home, "args": [kind]} for it in range(LAUNCHES)])
            wait_until(lambda total=batch * LAUNCHES: count_ready() == total, "the batch is ready", 120)
        hosts.peak_mb = 0
        hosts.attempt("place", "declare-lost", LOST, "--force", timeout_s=300)
        ending = "done" if kind == "result" else "failed"
        wait_until(lambda: hosts.killed or count(ending) == BATCHES * LAUNCHES, "every launch has its outcome", 300)
        require(not hosts.killed, f"a node was killed for memory, at {hosts.peak_mb:.0f} MB")
        require(not hosts.exits, f"nodes exited: {hosts.exits}")
        return f"the largest node took {hosts.peak_mb:.0f} MB"


CASES = {
    "outcomes": lambda: lose("result", LOST),
    "output-at-the-lost-home": lambda: lose("output", LOST),
    "output-at-another-home": lambda: lose("output", "depot-0"),
    "mail": lambda: lose("mail", LOST),
}

if __name__ == "__main__":
    pretend_a_small_host()
    main(lambda: run_cases(CASES))
