#!/usr/bin/env python3
"""New work in a cluster in which a place has once been declared lost. Arguments name the cases to run."""

import contextlib
import http.client
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import by_id, from_lines, last_line, main, require
from stage import Stage, run_cases

HOSTS = ",".join(f"r{number // 3}=127.0.1.{number + 2}" for number in range(9))
LAST_REGION = ["n6", "n7", "n8"]


def tick_beside_an_outage(lost_before=None, lost_during=None):
    """The schedule runs at depot-0, in the first region. The last region has depot-6 to depot-8, and goes down."""
    with Stage(9, 9, "--hosts", HOSTS) as stage:
        (program := stage.folder / "night.py").write_text("def main(due): return 1")
        stage.command("schedule", "set", "night", program, "--cron", "0 0 1 1 *", "--place", "depot-0")
        if lost_before:
            stage.command("place", "declare-lost", lost_before, "--force", timeout_s=60)
            stage.heal()
        stage.kill(*LAST_REGION)
        if lost_during:
            stage.command("place", "declare-lost", lost_during, "--force", timeout_s=60)
        stage.launch(program, "by-hand", [{"id": "a", "place": "depot-0", "args": [0]}])
        stage.results("by-hand", timeout_s=30)
        done = stage.attempt("schedule", "run", "night", timeout_s=30)
        require(done.returncode == 0, f"a launch by hand has ended, but no tick starts: {last_line(done.stderr)}")
        outcome = by_id(stage.command("results", done.stdout.strip(), "--wait", timeout_s=30))["main"]
        require(outcome["status"] == "done", f"the tick gave {outcome}")
        return "the tick has run"


QUIET_NIGHT = """
from waypoint import rebind

def plan(due):
    for key, _ in rebind("manifests").items():
        yield {"id": key, "place": "depot-0", "args": []}

def main():
    return 1
"""


def empty_batch_after(*command):
    """The batches are made after depot-3 has gone, and have nothing to do with it."""
    with Stage(3, 4) as stage:
        (program := stage.folder / "night.py").write_text(QUIET_NIGHT)
        stage.command("place", *command, timeout_s=60)
        stage.command("schedule", "set", "night", program, "--cron", "0 0 1 1 *")
        stage.command("launch", program, "--batch", "by-hand", stdin="")
        for batch in "by-hand", stage.command("schedule", "run", "night").strip():
            done = stage.attempt("results", batch, "--check")
            require(done.returncode == 0, f"`results --check` gave {done.returncode}: {last_line(done.stderr)}")
        return "both empty batches pass the check"


def stream(stage, path):
    """The status and the lines of a `GET`."""
    address = json.loads((stage._config / "cluster.json").read_text())["map"]["nodes"][0]["http_address"]
    with contextlib.closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        connection.request("GET", f"/v1/{path}", headers={"Authorization": f"Bearer {stage.token}"})
        answer = connection.getresponse()
        return answer.status, from_lines(answer.read().decode().strip())


def unknown_batch_after(*command):
    """A cluster of this size has registries."""
    with Stage(4, 100) as stage:
        stage.command("place", *command, timeout_s=60)
        for query in "", "?wait=true":
            status, lines = stream(stage, f"batches/never-launched/results{query}")
            require(lines and "error" in lines[-1], f"`results{query}` of an unknown batch gave {status} and {lines}")
        return "the unknown batch is an error"


CASES = {
    "unknown-batch-after-a-loss": lambda: unknown_batch_after("declare-lost", "depot-3", "--force"),
    "unknown-batch-control": lambda: unknown_batch_after("retire", "depot-3"),
    "empty-batch-after-a-loss": lambda: empty_batch_after("declare-lost", "depot-3", "--force"),
    "empty-batch-control": lambda: empty_batch_after("retire", "depot-3"),
    "tick-after-an-earlier-loss": lambda: tick_beside_an_outage(lost_before="depot-6"),
    "tick-during-a-loss-recovery": lambda: tick_beside_an_outage(lost_during="depot-3"),
    "tick-control": tick_beside_an_outage,
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
