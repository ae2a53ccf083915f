#!/usr/bin/env python3
"""Much that is on disk comes into memory at once, on hosts of 1 GB. Arguments name the cases to run."""

import contextlib
import os
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))
os.environ["HOST_MB"] = "1074"

from harness import AGENTS, Background, Failed, from_lines, main, require, to_lines, wait_until
from runaway import HOST_MB, MB, Hosts, pretend_a_small_host, resident_mb
from stage import Stage, run_cases


def launch(hosts, program, kind, count, *flags, places=None):
    homes = (places or hosts.places) * count
    lines = to_lines({"id": f"a{it}", "place": homes[it], "args": [kind]} for it in range(count))
    hosts.command("launch", AGENTS / "wakeups" / program, "--batch", "b", *flags, stdin=lines, timeout_s=120)


def wait_for_total(hosts, key, count):
    def total():
        rows = from_lines(hosts.attempt("table", "dump", "scratch").stdout)
        return sum(row["value"] for row in rows if row["key"] == key)

    wait_until(lambda: hosts.killed or total() >= count, f"{count} of them are {key}", 180)


def all_are_done(hosts, count):
    def tally(name):
        listed = from_lines(hosts.attempt("batches", "--json").stdout)
        return sum(it[name] for one in listed for it in one["batches"] if it["name"] == "b")

    began = time.monotonic()
    wait_until(lambda: hosts.killed or tally("failed") or tally("done") == count, "all of them end", 180)
    require(not hosts.killed, f"a node was killed for memory, at {hosts.peak_mb:.0f} MB")
    require(not hosts.exits, f"nodes exited: {hosts.exits}")
    if tally("failed"):
        raise Failed(f"a launch failed: {[it['error'] for it in hosts.results('b', wait=False).values() if 'error' in it][:1]}")
    return f"the largest node took {hosts.peak_mb:.0f} MB, and all ended in {time.monotonic() - began:.0f} s"


def open_together(hosts):
    """Every place has the row before any agent wakes. A later write would wait behind all of them."""
    hosts.load("scratch", [(place, "open", time.time() + 5) for place in hosts.places])


def wake_together(kind, count=400, fails_over=False):
    with Hosts() as hosts:
        launch(hosts, "waiter.py", kind, count, "--on-failure", "hold")
        wait_for_total(hosts, "ready", count)
        if kind == "retry":
            # `retry` resumes only the launches that are held by then, and only if it runs to its end.
            hosts.attempt("results", "b", "--wait", timeout_s=180)
        open_together(hosts)
        if kind in ("retry", "cancel"):
            hosts.attempt(kind, "b")
        if fails_over:
            wait_for_total(hosts, "awake", 1)
            hosts.kill("n0")
            hosts.restart("n0")
        return all_are_done(hosts, count) if kind != "cancel" else all_clean_up(hosts, count)


def all_clean_up(hosts, count):
    wait_for_total(hosts, "moved", count)
    require(not hosts.killed, f"a node was killed for memory, at {hosts.peak_mb:.0f} MB")
    return f"the largest node took {hosts.peak_mb:.0f} MB"


def correct_together(count=400):
    with Hosts() as hosts:
        launch(hosts, "waiter.py", "retry", count, "--on-failure", "hold", places=["depot-0"])
        hosts.attempt("results", "b", "--wait", timeout_s=180)
        hosts.load("scratch", [(place, "open", 1) for place in hosts.places])
        source = (AGENTS / "wakeups" / "waiter.py").read_text()
        (corrected := hosts.folder / "waiter.py").write_text(source.replace("len(manifest)", "len(manifest) + 1"))
        # A dry run writes nothing, so no flush frees what it has read.
        done = hosts.attempt("retry", "b", "--code", corrected, "--dry-run", timeout_s=300)
        require(not hosts.killed, f"a node was killed for memory, at {hosts.peak_mb:.0f} MB")
        require(done.returncode == 0, done.stderr)
        return f"the largest node took {hosts.peak_mb:.0f} MB"


def gather(kind, count):
    with Hosts() as hosts:
        launch(hosts, "gatherer.py", kind, count)
        return all_are_done(hosts, count)


def talk(kind, count):
    with Hosts() as hosts:
        hosts.load("scratch", [("depot-0", "manifest", "x" * 4_000_000)])
        launch(hosts, "talker.py", kind, count, places=["depot-0"])
        return all_are_done(hosts, count)


def shared_limit():
    """Three nodes turn out to share a control group of 1,600 MB only after each has started."""
    require(os.environ.get("IS_SMALL_HOST"), "this needs a false control group")
    group, sums = Path("/sys/fs/cgroup"), []
    (group / "memory.max").write_text("1600000000")
    with Hosts() as hosts, contextlib.ExitStack() as undo:
        undo.callback((group / "memory.max").write_text, f"{HOST_MB * MB}")
        pids = [it.pid for it in hosts._running.values()]

        def measure(stop):
            while not stop.wait(0.02):
                sums.append(sum(map(resident_mb, pids)))

        (group / "cgroup.procs").write_text("".join(f"{it}\n" for it in pids))
        # A node looks for others every five seconds.
        time.sleep(6)
        with Background(measure):
            launch(hosts, "waiter.py", "join", 200)
            wait_for_total(hosts, "ready", 200)
            open_together(hosts)
            story = f"{all_are_done(hosts, 200)}; together the nodes took {max(sums):.0f} MB"
        require(max(sums) <= 1600, story)
        return story


def bystander_elsewhere():
    """The operator's agents overdraw the memory while their service is down. Bob's large agent wakes at another place."""
    with Hosts() as hosts, socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        *crowded, other = hosts.places
        address = f"http://127.0.0.1:{deaf.getsockname()[1]}"
        hosts.command("resource", "bind", "carrier", "--no-check", stdin=to_lines({"place": it, "http": address} for it in crowded))
        launch(hosts, "caller.py", "rest", 1, "--token", hosts.bob, places=[other])
        launch(hosts, "caller.py", "call", 110, places=crowded)
        wait_for_total(hosts, "ready", 111)
        hosts.load("scratch", [(place, "open", 1) for place in crowded])
        wait_for_total(hosts, "awake", 68)
        hosts.load("scratch", [(other, "open", 1)])
        done = hosts.attempt("results", "b", "--wait", "--token", hosts.bob, timeout_s=15)
        require(done.returncode == 0, "Bob's agent has not woken in 15 s")
        return "Bob's agent has ended"


def full_ring():
    """Two full places each hold an agent that keeps trying to go to the other."""
    with Stage(1, 2) as stage:
        stage.command("table", "create", "scratch")
        launch(stage, "swapper.py", "go", 2)
        wait_until(lambda: len(from_lines(stage.command("table", "dump", "scratch"))) == 2, "both have started")
        for place in stage.places:
            stage.set_capacity(place, 1)
        stage.load("scratch", [(place, "open", 1) for place in stage.places])
        require(stage.attempt("results", "b", "--wait", timeout_s=15).returncode == 0, "neither has moved in 15 s")
        return "both have moved"


CASES = {
    "joins": lambda: wake_together("join"),
    "retry": lambda: wake_together("retry"),
    "output": lambda: wake_together("print", 20),
    "messages": lambda: wake_together("message"),
    "timers": lambda: wake_together("timer"),
    "cancel": lambda: wake_together("cancel"),
    "failover": lambda: wake_together("retry", fails_over=True),
    "servers": lambda: wake_together("call"),
    "failures": lambda: gather("failures", 20),
    "large_result": lambda: gather("result", 1),
    "many_results": lambda: gather("results", 1),
    "remote_reads": lambda: talk("read", 300),
    "pairs": lambda: talk("trade", 500),
    "corrections": correct_together,
    "bystander_elsewhere": bystander_elsewhere,
    "full_ring": full_ring,
    "shared_limit": shared_limit,
}

if __name__ == "__main__":
    pretend_a_small_host()
    main(lambda: run_cases(CASES))
