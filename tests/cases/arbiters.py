#!/usr/bin/env python3
"""A node dies while another is excluded, in a cluster that has arbiters. Arguments name the cases to run."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require
from old_disks import Site
from stage import run_cases

EXCLUDED_AFTER_S = 5
PLACES = [f"depot-{number}" for number in range(5)]


def write_everywhere(site, value):
    site.load("inventory", [(place, "k", value) for place in PLACES], timeout_s=60)
    require(site.dump("inventory") == {(place, "k"): value for place in PLACES}, "a write is missing")


def death_before_a_return(stop, resume):
    with Site(5, len(PLACES)) as site:
        site.heal()
        stop(site, "n0")
        write_everywhere(site, 1)
        time.sleep(EXCLUDED_AFTER_S)
        site.kill("n1")
        resume(site, "n0")
        write_everywhere(site, 2)
        return "every place serves without the dead node"


def reboot_under_warrants():
    """Every machine but the dead one loses power."""
    with Site(5, len(PLACES)) as site:
        site.heal()
        site.kill("n0")
        write_everywhere(site, 1)
        time.sleep(EXCLUDED_AFTER_S)
        site.kill(*(others := site.nodes[1:]))
        for node in others:
            site.forget_bookmark(node)
        site.restart(*others)
        write_everywhere(site, 2)
        return "every place serves without the dead node"


CASES = {
    "death-beside-a-crashed-node": lambda: death_before_a_return(Site.kill, Site.restart),
    "death-beside-a-paused-node": lambda: death_before_a_return(Site.pause, Site.resume),
    "reboot-under-warrants": reboot_under_warrants,
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
