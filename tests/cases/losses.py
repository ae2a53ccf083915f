#!/usr/bin/env python3
"""Places that are lost, or go on from an old copy. Arguments name the cases to run."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import from_lines, main, require, wait_until
from old_disks import Site
from stage import run_cases


def accept_and_await_the_audit(site):
    """Returns whether depot-3 goes on."""
    site.command("place", "accept-loss", "--force")
    has_halted = lambda: "declare-lost" in site.attempt("status").stdout
    wait_until(lambda: has_halted() or site.attempt("table", "list", timeout_s=2).returncode == 0, "the audit")
    return not has_halted()


def forgotten_work_is_reported():
    """One agent has left depot-3 and ended, one began there, and one has hopped in."""
    with Site(7, 7) as site:

        def work():
            site.visit(["left"], "depot-3", "depot-0")
            site.results("b")
            site.visit(["began"], "depot-3", "depot-3", 600)
            site.visit(["came"], "depot-0", "depot-3", 600)

        site.make_depot_3_forget(work)
        require(not accept_and_await_the_audit(site), "the place goes on without its agents")
        site.command("place", "declare-lost", "depot-3", timeout_s=60)
        site.visit(["left"], "depot-3", "depot-0")
        outcomes = from_lines(site.attempt("results", "b", "--wait", timeout_s=60).stdout)
        statuses = {it["id"]: it["status"] for it in outcomes}
        require(statuses == {"left": "done", "began": "failed", "came": "failed"}, f"the outcomes are {statuses}")
        require(site.dump("inventory", "depot-0") == {("depot-0", "left"): 1}, "a launch has run twice")
        return "each launch has one outcome"


def forgotten_commands_are_repeated():
    with Site(7, 7) as site:
        site.visit(["z"], "depot-0", "depot-0")
        site.results("b")
        site.command("status", "--wait-healthy")

        def work():
            site.command("table", "create", "prices")
            site.command("forget", "b")

        site.make_depot_3_forget(work)
        require(accept_and_await_the_audit(site), "the place halts, although it has forgotten no handoff")
        require(site.visit(["a5"], "depot-3", "depot-3") == 0, "a forgotten batch takes a launch")
        site.load("prices", [("depot-3", "bolts", 1)])
        return "the batch stays closed, and the table is there"


CASES = {
    "forgotten-work-is-reported": forgotten_work_is_reported,
    "forgotten-commands-are-repeated": forgotten_commands_are_repeated,
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
