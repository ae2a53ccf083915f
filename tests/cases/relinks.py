#!/usr/bin/env python3
"""More live versions of a program than a node of 1 GiB keeps linked. Arguments name the cases to run."""

import contextlib
import http.client
import itertools
import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))
os.environ.setdefault("HOST_MB", "1074")

from harness import binary, last_line, main, require
from releases import release_0_4, running
from runaway import Hosts, pretend_a_small_host
from stage import Stage, run_cases

VISITOR = """
import csv, datetime, decimal, json, re
from waypoint import rebind, sleep_until, travel
VERSION = {version}
PRICES = {{f"sku-{{it}}": (it, f"name of article {{it}}") for it in range({rows})}}
def main(when, home):
    stock = rebind("scratch")
    sleep_until(when)
    for _ in range(3):
        travel("depot-0")
        stock.add("visits", 1)
        travel(home)
    return len(PRICES)
"""
PRICE_LIST = """from waypoint import receive
DATA = {{f"sku-{day}-{{it}}": (it, f"name of article {{it}}") for it in range(200000)}}
def main():
    return DATA[receive()]
"""


def post(cluster: Hosts, node: int, path: str, body: str) -> tuple[int, str]:
    address = json.loads((cluster._config / "cluster.json").read_text())["map"]["nodes"][node]["http_address"]
    with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        connection.request("POST", f"/v1/{path}", body, {"Authorization": f"Bearer {cluster.bob}"})
        answer = connection.getresponse()
        return answer.status, answer.read().decode()


def launch(cluster: Hosts, batch: str, program: str, agents: int, when: float) -> None:
    homes = [cluster.places[1 + it % 5] for it in range(agents)]
    lines = [{"id": f"a{it}", "place": home, "args": [when + it / 100, home]} for it, home in enumerate(homes)]
    status, text = post(cluster, 0, f"batches/{batch}/launches", json.dumps({"program": program, "launches": lines}))
    if status != 200 or "error" in text:
        print(f"{batch} was refused: {text[:200]}", flush=True)


def keep_versions(cluster: Hosts, versions: int, rows: int) -> list[str]:
    """Each has an agent that sleeps. Returns those that the nodes have taken."""

    def keep(version: int) -> str:
        status, text = post(cluster, version % 3, "sources/visitor.py", VISITOR.format(version=version, rows=rows))
        if status != 200:
            return ""
        launch(cluster, f"old-{version}", program := json.loads(text)["program"], 1, time.time() + 3600)
        return program

    with ThreadPoolExecutor(3) as pool:
        return list(itertools.takewhile(bool, pool.map(keep, range(versions))))


def busy_versions(batches: int, versions: int, rows: int, agents: int) -> str:
    """The agents of all the batches wake together, and each makes three visits."""
    with Hosts() as cluster:
        programs = keep_versions(cluster, batches, rows)[:versions]
        cluster.began = time.monotonic()
        when = time.time() + 10
        for day in range(batches):
            launch(cluster, f"day-{day}", programs[day % len(programs)], agents, when)
        print(f"{len(programs)} versions, {when - time.time():.0f} s to spare", flush=True)
        done = cluster.attempt("results", f"day-{day}", "--wait", "--check", "--token", cluster.bob, timeout_s=55)
        took_s = time.time() - when
        print(f"{took_s:.0f} s, restarts {cluster.events_logged('step_suspected')}", flush=True)
        figure = cluster.judge()
        require(done.returncode == 0, f"no results after {took_s:.0f} s: {last_line(done.stderr)}; {figure}")
        return figure


def going_back(versions: int) -> str:
    """The cluster is not finalized, so any node may go back to release 0.4."""
    new = binary()
    with running(release_0_4()), Hosts() as cluster:
        with running(new):
            for node in cluster.nodes:
                cluster.kill(node)
                cluster.heal()
            batches = keep_versions(cluster, versions, 90_000)
        cluster.kill("n0")
        cluster.restart("n0")
        done = cluster.attempt("status", "--wait-healthy", timeout_s=30)
        kills = len(cluster.killed)
        require(not kills, f"with {len(batches)} versions, the node of 0.4 was killed for memory {kills} times")
        require(done.returncode == 0, f"with {len(batches)} versions, the node of 0.4 is not healthy after 30 s")
        return f"with {len(batches)} versions, the largest node had {cluster.peak_mb:.0f} MB"


def four_programs() -> str:
    """Each is too large to be unlinked. Release 0.4 takes all four."""
    with Stage(1, 1) as stage:
        for day in range(4):
            (program := stage.folder / "prices.py").write_text(PRICE_LIST.format(day=day))
            line = '{"id": "a", "place": "depot-0"}\n'
            done = stage.attempt("launch", program, "--batch", f"day-{day}", stdin=line, timeout_s=20)
            require(done.returncode == 0, f"only {day} programs were taken: {last_line(done.stderr)}")
        return "all four programs were taken"


CASES = {
    "large-versions": lambda: busy_versions(16, 16, 90_000, 60),
    "large-control": lambda: busy_versions(16, 1, 90_000, 60),
    "four-programs": four_programs,
    "going-back": lambda: going_back(50),
    "going-back-control": lambda: going_back(4),
}

if __name__ == "__main__":
    pretend_a_small_host()
    main(lambda: run_cases(CASES))
