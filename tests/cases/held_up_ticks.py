#!/usr/bin/env python3
"""What else happens while a tick waits for a place that is down. Arguments name the cases to run."""

import contextlib
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import binary, main, require, wait_until
from releases import release_0_4, running
from stage import Stage, run_cases
from waiting_ticks import STAMP, show, ticks

# Region c has one depot, and the registries span the regions. So only depot-6 is down without these nodes.
HOSTS = ",".join(f"{region}=127.0.0.{index + 2}" for index, region in enumerate("aaabbbccc"))
OF_THE_PLACE = ("n7", "n8")
CATCH_UP_S = 5


@contextlib.contextmanager
def unfinalized(*shape):
    new = binary()
    with running(release_0_4()), Stage(*shape) as stage, running(new):
        for node in stage.nodes:
            stage.terminate(node)
            stage.heal()
        yield stage


def moved_in_an_outage(flags, cluster=Stage, is_set_late=True):
    """The operator moves the schedule from depot-6, which is down, to depot-0."""
    with cluster(9, 7, "--hosts", HOSTS) as stage:
        (program := stage.folder / "stamp.py").write_text(STAMP)
        options = ["schedule", "set", "uk", program, "--cron=*/2 * * * * *", *flags]
        stage.kill(*OF_THE_PLACE)
        if is_set_late:
            stage.command(*options, "--place=depot-6", timeout_s=60)
            time.sleep(4)
        stage.command(*options, "--place=depot-0", timeout_s=60)
        time.sleep(40)
        count, shown = len(ticks(stage, "depot-0")), show(stage)
        first = shown["runs"][0]
        figure = (
            f"{count} ticks ran at depot-0 in 40 s, {shown['skipped']} were skipped, "
            f"and the first is {first['status']} after {time.time() - first['due']:.0f} s"
        )
        require(count, figure)
        return figure


def revoked_in_an_outage(dead, cluster=Stage):
    with cluster(9, 7, "--hosts", HOSTS) as stage:
        token = stage.command("token", "create", "ann").strip()
        (program := stage.folder / "stamp.py").write_text(STAMP)
        stage.kill(*dead)
        options = ["--cron=*/2 * * * * *", "--place=depot-6", "--token", token]
        stage.command("schedule", "set", "uk", program, *options, timeout_s=60)
        time.sleep(5)
        stage.attempt("token", "revoke", "ann", timeout_s=30)
        revoked_at = time.time()
        wait_until(lambda: stage.attempt("batches", "--token", token).returncode == 2, "it is refused")
        time.sleep(10)
        stage.heal()
        time.sleep(10)
        late = [round(it - revoked_at) for it in ticks(stage, "depot-6").values() if it > revoked_at + 9]
        require(not late, f"a tick that had no batch began {late} s after its owner's token was revoked")
        return "no tick began after the revocation"


PAST_CATCH_UP = ["--overlap=wait", f"--catch-up={CATCH_UP_S}s"]
CASES = {
    "too-old-tick-holds-up-the-others": lambda: moved_in_an_outage(PAST_CATCH_UP),
    "too-old-before-finalize": lambda: moved_in_an_outage(PAST_CATCH_UP, unfinalized),
    "too-old-control": lambda: moved_in_an_outage(PAST_CATCH_UP, is_set_late=False),
    "allow-before-finalize": lambda: moved_in_an_outage(["--overlap=allow"], unfinalized),
    "allow-control": lambda: moved_in_an_outage(["--overlap=allow"]),
    "revoked-while-the-place-is-down": lambda: revoked_in_an_outage(OF_THE_PLACE),
    "revoked-before-finalize": lambda: revoked_in_an_outage(OF_THE_PLACE, unfinalized),
    "revoked-control": lambda: revoked_in_an_outage(["n8"]),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
