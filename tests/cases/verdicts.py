#!/usr/bin/env python3
"""A command that only checks gives the wrong verdict. Arguments name the cases to run.

They need root, as those of disks.py do.
"""

import json
import os
import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from damage import Devices
from disks import Site
from harness import main, require
from stage import run_cases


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
        return "`status` exits 0, and shows n0 as up"


CASES = {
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
