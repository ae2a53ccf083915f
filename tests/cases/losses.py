#!/usr/bin/env python3
"""Places that are lost, or go on from an old copy. Arguments name the cases to run."""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from clients import ask
from harness import from_lines, main, require, wait_until
from old_disks import Site
from stage import run_cases

LOTTERY = """
from waypoint import randbytes, rebind, sleep
def main():
    sleep(6)
    ticket = randbytes(8).hex()
    rebind("inventory").put("ticket", ticket)
    sleep(600)
    return ticket
"""
STUMBLER = """
from waypoint import rebind, receive
def main():
    while True:
        if receive() > {0}:
            raise ValueError
        rebind("inventory").put("release", {0})
"""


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
        site.require_drained()
        # A restart shows that n4 has caught up.
        site.kill("n4")
        site.restart("n4")
        site.command("status", "--wait-healthy", timeout_s=60)

        def work():
            site.command("table", "create", "prices")
            site.command("forget", "b")

        site.make_depot_3_forget(work)
        require(accept_and_await_the_audit(site), "the place halts, although it has forgotten no handoff")
        require(site.visit(["a5"], "depot-3", "depot-3") == 0, "a forgotten batch takes a launch")
        site.load("prices", [("depot-3", "bolts", 1)])
        return "the batch stays closed, and the table is there"


def halt_depot_3(site):
    site.make_depot_3_forget(lambda: site.load("inventory", [("depot-3", "bolts", 1)]))


def require_that_it_stays_halted(site, *request, **options):
    for _ in range(5):
        ask(site, "n0", "POST", *request, **options)
    read = site.attempt("table", "dump", "inventory", "--place", "depot-3", timeout_s=5)
    require(read.returncode != 0, "a late request has accepted a loss that nobody had seen")
    return "the place stays halted"


def late_acceptance():
    with Site(7, 7) as site:
        halt_depot_3(site)
        starts = json.loads(ask(site, "n0", "GET", "/v1/halts")[1]).get("starts", "")
        site.accept_the_loss()
        halt_depot_3(site)
        headers = {"Waypoint-Starts": starts}
        return require_that_it_stays_halted(site, "/v1/halts/accept", {"places": ["depot-3"]}, headers=headers)


def late_forced_removal():
    with Site(7, 7) as site:
        site.command("node", "add", "--no-start")
        site.command("node", "remove", "n7", "--force", timeout_s=60)
        halt_depot_3(site)
        lose = {"places": list(site.places), "map": True}
        return require_that_it_stays_halted(site, "/v1/nodes/n7/remove", {"force": True, "lose": lose})


def declare_lost(site, places):
    for loss in [site.begin("place", "declare-lost", it, "--force", timeout_s=90) for it in places]:
        loss.result()


def lose_with_their_disks(site, *nodes):
    """Gives up every place that has most of its replicas on these nodes."""
    places = site.place_status().items()
    lost = [name for name, it in places if len(set(it["replicas"]) & set(nodes)) > 1]
    site.kill(*nodes)
    declare_lost(site, lost)


def outcome_lost_with_its_witness():
    """Every disk that had the outcome is gone."""
    with Site(12, 12) as site:
        site.visit(["a"], "depot-1", "depot-1")
        shown = site.results("b")
        lose_with_their_disks(site, *site.nodes[1:7])
        done = site.attempt("results", "b", "--wait", timeout_s=90)
        errors = [it.get("error", {}).get("type") for it in from_lines(done.stdout)]
        require(shown and errors in ([], ["PlaceLost"]), f"the launch has ended with {errors}")
        require(done.returncode == 1, f"`results` exits {done.returncode}, as if the batch were whole")
        return "`results` says that outcomes may be missing"


def report_of_a_step_that_never_was():
    """The leader of depot-3 takes a step alone. The next leader takes it again, and only the first one's disk survives."""
    with Site(9, 9) as site:
        (program := site.folder / "lottery.py").write_text(LOTTERY)
        site.command("status", "--wait-healthy")
        site.launch(program, "b", [{"id": "a", "place": "depot-3"}])
        time.sleep(5.5)
        site.pause("n4", "n5")
        time.sleep(1.5)
        site.kill("n3", "n4", "n5")
        site.restart("n4", "n5")
        wait_until(lambda: site.dump("inventory", "depot-3"), "the step is taken again")
        (ticket,) = site.dump("inventory", "depot-3").values()
        site.kill("n4", "n5")
        site.restart("n3")
        declare_lost(site, site.places[1:6])
        site.attempt("results", "b", "--wait", timeout_s=90)
        whole = site.command("inspect", "b", "a", "--full", "--json")
        if '"ticket"' not in whole or ticket in whole:
            return "the report shows only what happened"
        is_marked = json.loads(whole)["outcome"]["state"].get("unconfirmed")
        require(is_marked, "the report has a ticket that was never drawn, and is not marked")
        return "the ticket that was never drawn is marked as unconfirmed"


def batch_without_a_trace():
    """Its registrar and its home are lost, and a plain request has no launcher. So a repeat elsewhere is a new batch."""
    with Site(12, 12) as site:
        source = 'from waypoint import rebind\ndef main(): rebind("inventory").add("runs", 1)'
        program = json.loads(ask(site, "n0", "POST", "/v1/sources/job.py", source)[1])["program"]

        def launch(place):
            body = {"program": program, "launches": [{"id": "a", "place": place}]}
            return ask(site, "n0", "POST", "/v1/batches/b/launches", body)

        launch("depot-1")
        wait_until(lambda: site.dump("inventory", "depot-1"), "the launch has run")
        lose_with_their_disks(site, *site.nodes[1:8])
        site.command("place", "declare-lost", "depot-1", timeout_s=90)
        require(site.attempt("results", "b").returncode == 1, "`results` does not say that the batch is gone")
        for _ in range(2):
            launch("depot-9")
            statuses = [it["status"] for it in site.results("b").values()]
            runs = site.dump("inventory", "depot-9")
            require((statuses, runs) == (["done"], {("depot-9", "runs"): 1}), f"it has {statuses} and {runs}")
        return "the repeat has run once, as a new batch"


def late_retry():
    """The first try of a retry arrives after a later retry has given another launch newer code."""
    with Site(1, 1) as site:

        def upload(release):
            return json.loads(ask(site, "n0", "POST", "/v1/sources/job.py", STUMBLER.format(release))[1])["program"]

        def stumble(launch, number):
            site.command("send", "b", launch, number)
            wait_until(lambda: "ValueError" in site.attempt("inspect", "b", launch).stdout, "the launch is held")

        def retry(release):
            request = {"program": upload(release), "keep_values": True, "once": release}
            return json.loads(ask(site, "n0", "POST", "/v1/batches/b/retry", request)[1])["retried"]

        (program := site.folder / "job.py").write_text(STUMBLER.format(1))
        site.launch(program, "b", [{"id": it, "place": "depot-0"} for it in "xy"], "--on-failure", "hold")
        for launch, release in [("x", 2), ("y", 3)]:
            stumble(launch, release)
            require(retry(release) == 1, "the retry must apply")
        stumble("y", 4)
        require(retry(2) == 1, "the late try has put a launch back to older code")
        return "it has done nothing"


def recovery_of_many_outcomes():
    with Site(3, 3) as site:

        def peak_mib():
            texts = [Path(f"/proc/{it.pid}/status").read_text() for it in site._running.values()]
            return [int(text.split("VmHWM:")[1].split()[0]) >> 10 for text in texts]

        (program := site.folder / "job.py").write_text("def main(): return 'x' * 500_000")
        site.launch(program, "b", [{"id": f"a{number}", "place": "depot-1"} for number in range(600)])
        site.results("b", timeout_s=120)
        before = peak_mib()
        site.command("place", "declare-lost", "depot-1", "--force", timeout_s=150)
        growth = max(after - earlier for earlier, after in zip(before, peak_mib(), strict=True))
        figure = f"300 MB of outcomes raised a node's peak by {growth} MiB"
        require(growth < 150, figure)
        return figure


CASES = {
    "recovery-of-many-outcomes": recovery_of_many_outcomes,
    "outcome-lost-with-its-witness": outcome_lost_with_its_witness,
    "report-of-a-step-that-never-was": report_of_a_step_that_never_was,
    "batch-without-a-trace": batch_without_a_trace,
    "late-retry": late_retry,
    "late-acceptance": late_acceptance,
    "late-forced-removal": late_forced_removal,
    "forgotten-work-is-reported": forgotten_work_is_reported,
    "forgotten-commands-are-repeated": forgotten_commands_are_repeated,
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
