#!/usr/bin/env python3
"""Much that is on disk comes into memory at once, on hosts of 1 GB. Arguments name the cases to run."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))
os.environ["HOST_MB"] = "1074"

from harness import from_lines, main, require, to_lines, wait_until
from runaway import Hosts, pretend_a_small_host
from stage import run_cases

SOURCE = """
from waypoint import here, places, rebind, sleep, spawn, travel

stock = rebind("scratch")

def until_open():
    while not stock.get("open"):
        sleep(1)

def main(kind):
    manifest = "x" * 4_000_000 if kind != "print" else ""
    for _ in range(50 if kind == "print" else 0):
        print(("." * 99 + "\\n") * 10_000, end="")
        sleep(0)
    stock.add("ready", 1)
    if kind == "hold":
        sleep(0)
        assert stock.get("open")
    else:
        spawn(until_open).join()
    travel(places()[places().index(here()) - 1])
    return len(manifest)
"""


def wake_together(kind, count):
    with Hosts() as hosts:

        def ready():
            rows = from_lines(hosts.attempt("table", "dump", "scratch").stdout)
            return sum(row["value"] for row in rows if row["key"] == "ready")

        def done():
            listed = from_lines(hosts.attempt("batches", "--json").stdout)
            return sum(it["done"] for one in listed for it in one["batches"] if it["name"] == "b")

        (program := hosts.folder / "job.py").write_text(SOURCE)
        homes = hosts.places * count
        lines = to_lines({"id": f"a{it}", "place": homes[it], "args": [kind]} for it in range(count))
        flags = ["--batch", "b", "--on-failure", "hold"]
        hosts.command("launch", program, *flags, stdin=lines, timeout_s=120)
        wait_until(lambda: ready() == count, "all of them wait", 180)
        hosts.load("scratch", [(place, "open", 1) for place in hosts.places])
        if kind == "hold":
            hosts.attempt("retry", "b")
        wait_until(lambda: hosts.killed or done() == count, "all of them end", 180)
        require(not hosts.killed, f"a node was killed for memory, at {hosts.peak_mb:.0f} MB")
        return f"the largest node took {hosts.peak_mb:.0f} MB"


CASES = {
    "joins": lambda: wake_together("join", 400),
    "retry": lambda: wake_together("hold", 400),
    "output": lambda: wake_together("print", 20),
}

if __name__ == "__main__":
    pretend_a_small_host()
    main(lambda: run_cases(CASES))
