"""Records how long this machine makes a process wait, to show whether a failed test was starved."""

import os
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

WAKE_EVERY_S = 0.05
SYNC_EVERY_S = 1.0
# That of a node's long steps, which are the first to starve.
NICENESS = 8

Samples = list[tuple[float, float]]
"""When each was taken on the monotonic clock, and the seconds that it waited."""


class Monitor:
    """Two threads act as a node does: one wakes often, and one syncs a small write."""

    def __init__(self) -> None:
        self._run_queue: Samples = []
        self._disk: Samples = []
        probes: list[Callable[[], None]] = [self._wake, self._sync]
        for probe in probes:
            threading.Thread(target=probe, daemon=True).start()

    def describe(self, since: float, until: float) -> str:
        core, disk = (_summary(it, since, until) for it in (self._run_queue, self._disk))
        return f"in the {until - since:.0f} s before, the run-queue delay was {core}, and a sync took {disk}"

    def _wake(self) -> None:
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), NICENESS)
        statistics = Path("/proc/thread-self/schedstat")
        if not statistics.exists():
            return
        queued_ns = int(statistics.read_text().split()[1])
        while True:
            time.sleep(WAKE_EVERY_S)
            before_ns, queued_ns = queued_ns, int(statistics.read_text().split()[1])
            self._run_queue.append((time.monotonic(), (queued_ns - before_ns) / 1e9))

    def _sync(self) -> None:
        with tempfile.TemporaryFile() as file:
            while True:
                began = time.monotonic()
                os.pwrite(file.fileno(), bytes(4096), 0)
                os.fsync(file.fileno())
                ended = time.monotonic()
                self._disk.append((ended, ended - began))
                time.sleep(SYNC_EVERY_S)


def _summary(samples: Samples, since: float, until: float) -> str:
    waits = [wait for at, wait in samples if since <= at <= until]
    if not waits:
        return "unmeasured"
    return f"{1000 * sum(waits) / len(waits):.1f} ms (at worst {1000 * max(waits):.0f})"
