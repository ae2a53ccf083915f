#!/usr/bin/env python3
"""A command that only checks gives the wrong verdict. Arguments name the cases to run.

They need root, as those of disks.py do.
"""

import json
import os
import shutil
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python"))

from damage import Devices
from disks import Site
from harness import binary, main, require, to_lines, wait_until
from stage import run_cases
from waypoint.client import Client
from waypoint.client.directory import checksum

SILENCE_SECONDS_MAX = 8


def backup_damaged_beneath_the_cache(pattern):
    with Devices(1, 1) as site:
        backup = site.volume("n0") / "backup"
        site.command("backup", backup)
        site.command("backup", "--verify", backup)
        site.spoil(f"{os.path.relpath(backup, site._data('n0').resolve())}/{pattern}")
        checked = site.attempt("backup", "--verify", backup)
        require(checked.returncode == 2, f"`--verify` exits {checked.returncode}: {checked.stderr}")
        return "`--verify` finds the damage"


def status_of_a_lone_node(stop):
    with Site(3, 1) as site:
        token = site.command("token", "create", "--role", "operator").strip()
        stop(site, "n1", "n2")
        status = json.loads(site.command("--token", token, "status", "--json"))
        require([it["up"] for it in status["nodes"]] == [True, False, False], f"it says {status}")
        said = Client(site._config, token=token).status()
        require([it["up"] for it in said["nodes"]] == [True, False, False], f"Python says {said}")
        return "`status` exits 0, and shows n0 as up"


def python_status_beside_silent_nodes():
    with Site(8, 1) as site:
        site.heal()
        site.pause("n3", "n4", "n5", "n6", "n7")
        with ThreadPoolExecutor(4) as pool:
            views = list(pool.map(lambda _: Client(site._config).status(), range(16)))
        require(all(any(it["up"] for it in view["nodes"]) for view in views), f"it says {views}")
        return "each new client got a status"


def launcher_that_reaches_one_node(is_python):
    """It never reaches n1 and n2, which serve with n0. Then n3 and n4 stop."""
    with Site(5, 1) as site, socket.create_server(("127.0.0.1", 0)) as wall:
        token = site.command("token", "create", "--role", "operator").strip()
        site.heal()
        shutil.copytree(site._config / "credentials", (narrow := site.folder / "client") / "credentials")
        description = json.loads((site._config / "cluster.json").read_text())
        for node in description["map"]["nodes"][1:3]:
            node["http_address"] = f"127.0.0.1:{wall.getsockname()[1]}"
        # Or the client would learn the nodes' own addresses.
        description["map"]["version"] = 1 << 60
        (narrow / "cluster.json").write_text(json.dumps(description | {"checksum": checksum(description)}))
        (job := site.folder / "job.py").write_text("def main(): pass")

        def beat():
            status, listed = site.ask("n0", "GET", "batches/b/launchers")
            return max((it["beat"] for it in json.loads(listed)["unfinished"]), default=0) if status == 200 else 0

        def require_beats():
            wait_until(lambda: '"first"' in site.attempt("results", "b").stdout, "the first launch ends", 60)
            site.pause("n3", "n4")
            time.sleep(2)
            last = beat()
            wait_until(lambda: beat() > last, "the launcher reports again", SILENCE_SECONDS_MAX)

        def launches():
            yield "first", "depot-0"
            require_beats()

        if is_python:
            Client(narrow, token=token, timeout=60).launch(job, "b", launches())
        else:
            line = [binary(), "--cluster", narrow, "--token", token, "launch", job, "--batch", "b"]
            with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True, bufsize=1) as launcher:
                try:
                    launcher.stdin.write(to_lines([{"id": "first", "place": "depot-0"}]))
                    require_beats()
                finally:
                    launcher.kill()
        return "the launcher went on reporting"


CASES = {
    "python-status-beside-silent-nodes": python_status_beside_silent_nodes,
    "launcher-that-reaches-one-node": partial(launcher_that_reaches_one_node, is_python=False),
    "python-launcher-that-reaches-one-node": partial(launcher_that_reaches_one_node, is_python=True),
    "status-beside-dead-nodes": partial(status_of_a_lone_node, Site.kill),
    "status-beside-paused-nodes": partial(status_of_a_lone_node, Site.pause),
    "backup-of-a-place": partial(backup_damaged_beneath_the_cache, "places/*"),
    "manifest-of-a-backup": partial(backup_damaged_beneath_the_cache, "manifest*"),
}

if __name__ == "__main__":
    if "DISKS_UNSHARED" not in os.environ:
        again = ["unshare", "--mount", sys.executable, *sys.argv]
        os.execvpe("unshare", again, os.environ | {"DISKS_UNSHARED": "1"})
    main(lambda: run_cases(CASES))
