#!/usr/bin/env python3
"""The store takes no more of the disk than the manual says. Arguments name the cases to run.

They need root, as those of disks.py do.
"""

import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

import harness
from disks import SmallDisks, deletes, puts
from harness import Background, main, require, seeded, wait_until
from stage import run_cases
from store import stored_mb

ROW_BYTES = 2000
ROWS_PER_MB = 500


class Warehouse(SmallDisks):
    """One node, whose rows are text that compresses to about half. They come in groups of a megabyte."""

    def __init__(self, disk_mb: int) -> None:
        super().__init__(1, 2, disk_mb)
        self.rng = seeded("text")
        words = [self.rng.randbytes(4).hex()[: 3 + it % 6] for it in range(256)]
        self.text = " ".join(self.rng.choices(words, k=1_000_000))

    def write_group(self, group: int) -> None:
        starts = [self.rng.randrange(len(self.text) - ROW_BYTES) for _ in range(ROWS_PER_MB)]
        rows = {f"{group:05}/{row}": self.text[start : start + ROW_BYTES] for row, start in enumerate(starts)}
        operations = [{"put": {"key": key, "value": value}} for key, value in rows.items()]
        require(self.insist(self.places[group % 2], operations, 30), f"group {group} was refused")

    def slow_backup(self) -> Background:
        """While the block runs, a backup goes on as slowly as it would over a thin line."""
        backup = self.folder / "backup"
        command = [harness.binary(), "backup", backup, "--cluster", self._config]
        process = harness._start(command, stderr=subprocess.DEVNULL)
        wait_until(lambda: list(backup.glob("places/*")), "the backup begins")

        def throttle(stop: threading.Event) -> None:
            while not stop.is_set():
                require(process.poll() is None, "the scene was not set: the backup has ended")
                process.send_signal(signal.SIGSTOP)
                stop.wait(2)
                process.send_signal(signal.SIGCONT)
                time.sleep(0.01)
            harness._end([process])

        return Background(throttle)


def new_rows_beside(has_backup: bool, rows_mb: int = 3200, changed_mb: int = 400) -> str:
    """The store has a third of its disk. An eighth of the rows are overwritten, and new ones must still be taken."""
    with Warehouse(5240) as site:
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(site.write_group, range(rows_mb)))
        time.sleep(5)
        [before_mb] = site.used_mb()
        with site.slow_backup() if has_backup else Background(lambda _: None):
            for count, group in enumerate(site.rng.sample(range(rows_mb), changed_mb), 1):
                site.write_group(group)
                time.sleep(0.05)
                status, text = site.transact("n0", "depot-0", puts([f"new/{count}"], site.rng, 100), timeout_s=20)
                figure = f"{count} MB of rows have changed, and the disk has gone from {before_mb} to {site.used_mb()[0]} MB"
                require(status == 200, f"{figure}: {text}")
        return figure


def space_after_deletes(is_busy: bool, rows_mb: int = 200) -> str:
    """Two rows in five are deleted. At least a quarter of the store must be given back within 90 s."""
    with Warehouse(5240) as site:
        groups = [[f"{group:05}/{row}" for row in range(ROWS_PER_MB)] for group in range(rows_mb)]
        for keys in groups:
            require(site.insist("depot-0", puts(keys, site.rng, ROW_BYTES), 30), "rows were refused")
        time.sleep(15)
        before_mb = stored_mb(site)
        for keys in groups:
            require(site.insist("depot-0", deletes(keys[::5] + keys[1::5]), 30), "deletes were refused")

        def trickle(stop: threading.Event) -> None:
            while is_busy and not stop.wait(0.1):
                site.insist("depot-1", puts(["latest"], site.rng, 100_000), 5)

        with Background(trickle):
            ends = time.monotonic() + 90
            while (after_mb := stored_mb(site)) > 0.75 * before_mb:
                require(time.monotonic() < ends, f"90 s after the deletes, the store has {after_mb} MB of {before_mb}")
                time.sleep(1)
        return f"the store has gone from {before_mb} to {after_mb} MB"


CASES = {
    "new-rows-beside-a-backup": lambda: new_rows_beside(has_backup=True),
    "new-rows-control": lambda: new_rows_beside(has_backup=False),
    "deletes-at-a-busy-node": lambda: space_after_deletes(is_busy=True),
    "deletes-control": lambda: space_after_deletes(is_busy=False),
}

if __name__ == "__main__":
    if "DISKS_UNSHARED" not in os.environ:
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"DISKS_UNSHARED": "1"})
    main(lambda: run_cases(CASES))
