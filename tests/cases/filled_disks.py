#!/usr/bin/env python3
"""What `status` says of disks that another program has filled. Arguments name the cases to run. They need root."""

import errno
import os
import shutil
import sys
import time
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from disks import MB, ROW_BYTES, SmallDisks, puts
from harness import Background, main, require, seeded, wait_until
from stage import run_cases

FREE_MB = 8


def fill(site):
    """A megabyte at a time, because the nodes take room meanwhile."""
    for volume in map(site.volume, site.nodes):
        with open(volume / "filler", "ab", buffering=0) as filler:
            while (spare := shutil.disk_usage(volume).free - FREE_MB * MB) > 0:
                try:
                    filler.write(bytes(min(spare, MB)))
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    break


def keep_filled(site, stop):
    """It takes the room that the nodes give back, as when their logs shrink."""
    while not stop.wait(0.05):
        fill(site)


def nodes_if_all_answer(site):
    """Of a node that answers too late, `status` says only that it is down."""
    nodes = site.status()["nodes"]
    return all(it["up"] or it["disk_full"] for it in nodes) and nodes


def status_of_filled_disks(rows_mb):
    rng = seeded("filled")
    with SmallDisks(3, 1, 400) as site:
        for number in range(rows_mb):
            keys = [f"k{number}/{index}" for index in range(MB // ROW_BYTES)]
            require(site.insist("depot-0", puts(keys, rng), 20), "the scene was not set: a write was refused")
        # Two nodes confirm a write, and one that lags behind them has little data.
        wait_until(lambda: min(site.used_mb()) >= rows_mb // 2, "every node has the rows", 60)
        site.command("status", "--wait-healthy", timeout_s=60)
        fill(site)
        with Background(partial(keep_filled, site)):
            wait_until(lambda: "short of disk" in site.attempt("stuck").stdout, "launches are refused")
            time.sleep(3)
            nodes = wait_until(partial(nodes_if_all_answer, site), "every node answers `status`")
            unnamed = [it["name"] for it in nodes if not it["disk_short"] and not it["disk_full"]]
            is_healthy = site.attempt("status", "--wait-healthy", timeout_s=3).returncode == 0
            wait_until(lambda: "short of disk" in site.attempt("stuck").stdout, "launches are still refused")
        require(not unnamed, f"launches are refused for lack of disk, but `status` finds no fault with {unnamed}")
        require(not is_healthy, "launches are refused for lack of disk, but `status --wait-healthy` exits 0")
        return "`status` names every node"


CASES = {
    "little-data": lambda: status_of_filled_disks(1),
    "much-data": lambda: status_of_filled_disks(60),
}

if __name__ == "__main__":
    if "DISKS_UNSHARED" not in os.environ:
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"DISKS_UNSHARED": "1"})
    main(lambda: run_cases(CASES))
