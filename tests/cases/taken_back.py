#!/usr/bin/env python3
"""What the operator has taken back stays so: tokens and schedules. Arguments name the cases to run. They need `cc`."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import from_lines, main, require
from known import shim
from stage import Stage, run_cases

OWNERS = [f"owner{number}" for number in range(30)]
BILLING = """
from waypoint import rebind
def main(due):
    rebind("inventory").add("bills", 1)
"""


def revoke_beside_a_clock(ahead_s):
    """The command picks its node at random, so there are many owners."""
    with Stage(3, 2) as stage:
        tokens = {}
        for owner in OWNERS:
            stage.command("token", "create", owner)
            tokens[owner] = stage.command("token", "create", owner, "--expires", "8h").strip()
        stage.environment["n1"] = {"LD_PRELOAD": shim(stage.folder, "-DCLOCK"), "CLOCK_AHEAD_S": str(ahead_s)}
        stage.terminate("n1")
        stage.heal()
        revoked = [it for it in OWNERS if stage.attempt("token", "revoke", it).returncode == 0]
        del stage.environment["n1"]
        stage.terminate("n1")
        stage.heal()
        row = '{"place": "depot-0", "key": "bolts", "value": 0}\n'
        write = ["table", "load", "inventory", "--token"]
        writing = [it for it in revoked if stage.attempt(*write, tokens[it], stdin=row).returncode == 0]
        require(not writing, f"`token revoke` exited 0 for {len(revoked)} owners, and {len(writing)} can still write")
        return f"none of the {len(revoked)} revoked owners can write"


def accept_loss_after_a_delete(due_in_s):
    """depot-0 keeps the schedules, on n0, n1 and n2. Two other places have copies, and lose nothing."""
    with Stage(6, 6) as stage:
        (program := stage.folder / "billing.py").write_text(BILLING)
        began = time.time()
        due = time.gmtime(began + due_in_s)
        cron = f"{due.tm_sec} {due.tm_min} {due.tm_hour} * * *"
        stage.command("schedule", "set", "billing", program, "--cron", cron, "--place", "depot-3")
        time.sleep(2)
        stage.kill("n2")
        time.sleep(3)
        stage.command("schedule", "delete", "billing")
        require(time.time() < began + due_in_s - 1, "the scene was not set before the tick")
        time.sleep(3)
        stage.kill("n0", "n1")
        stage.wipe("n0", "n1")
        stage.restart("n0", "n1", "n2")
        time.sleep(max(6, began + 16 - time.time()))
        stage.command("place", "accept-loss", "--force", timeout_s=60)
        stage.heal()
        time.sleep(6)
        states = from_lines(stage.command("schedule", "list", "--json"))
        bills = sum(stage.dump("inventory").values())
        require(not states and not bills, f"the deleted schedule is back ({len(states)}), and has made {bills} bill")
        return "the schedule stays deleted"


CASES = {
    "revocation-beside-a-fast-clock": lambda: revoke_beside_a_clock(86_400),
    "revocation-control": lambda: revoke_beside_a_clock(0),
    "deleted-schedule-after-accept-loss": lambda: accept_loss_after_a_delete(15),
    "deleted-schedule-control": lambda: accept_loss_after_a_delete(3600),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
