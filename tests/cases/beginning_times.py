#!/usr/bin/env python3
"""When a batch is said to have begun, after its home has gone. Arguments name the cases to run."""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import from_lines, main, require
from stage import Stage, run_cases

PROGRAM = """
from waypoint import sleep, travel
def main():
    travel("depot-0")
    sleep(1000)
"""


def old_launch_stays_old(*removal):
    with Stage(3, 3) as stage:
        (program := stage.folder / "job.py").write_text(PROGRAM)
        stage.launch(program, "b", [{"id": "a", "place": "depot-1", "args": []}])
        time.sleep(2)
        since = time.time()
        time.sleep(3)
        stage.command("place", *removal, timeout_s=60)
        stamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(since))
        listed = stage.attempt("list", "--since", stamp, "--json")
        [batch] = json.loads(stage.command("batches", "--json"))["batches"]
        require(listed.returncode == 0, listed.stderr)
        found = len(from_lines(listed.stdout))
        late_s = (batch["began"] or 0) - since
        story = f"`list --since` a later time finds {found}, and the batch began {late_s:+.1f} s from that time"
        require(not found and late_s < 0, story)
        return story


def new_launch_stays_listed(*removal):
    """The batch has older launches at the other places."""
    with Stage(3, 3) as stage:
        (program := stage.folder / "job.py").write_text(PROGRAM)
        stage.launch(program, "b", [{"id": it, "place": it, "args": []} for it in ("depot-0", "depot-2")])
        time.sleep(3)
        stamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        time.sleep(2)
        stage.launch(program, "b", [{"id": "a", "place": "depot-1", "args": []}])
        time.sleep(2)
        stage.command("place", *removal, timeout_s=60)
        listed = stage.attempt("list", "--since", stamp, "--json")
        found = [it["id"] for it in from_lines(listed.stdout)]
        story = f"`list --since` an earlier time exits {listed.returncode} with {found}"
        require(listed.returncode == 0 and found == ["a"], story)
        return story


CASES = {
    "listed-after-a-loss": lambda: new_launch_stays_listed("declare-lost", "depot-1", "--force"),
    "listed-after-a-retirement": lambda: new_launch_stays_listed("retire", "depot-1"),
    "home-is-lost": lambda: old_launch_stays_old("declare-lost", "depot-1", "--force"),
    "home-retires": lambda: old_launch_stays_old("retire", "depot-1"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
