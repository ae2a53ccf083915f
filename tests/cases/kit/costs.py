"""What each case takes of the machine, so that as many run at once as can without starving."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import NamedTuple, TypeVar

T = TypeVar("T")
GB = 1e9
SAMPLE_EVERY_S = 1
# Costs are measured once, and vary from run to run.
USABLE_SHARE = 0.6
HEADING = """\
# The cases that cost more than most: seconds, mean cores, and GB of memory and of disk at the peak.
# `run` writes this file afresh beside its logs. Copy that here after a run on an idle machine.
"""


class Resources(NamedTuple):
    cores: float
    memory_gb: float
    disk_gb: float

    def suffice_for(self, needs: Iterable["Resources"]) -> bool:
        return all(sum(used) <= limit for limit, *used in zip(self, *needs, strict=True))


class Cost(NamedTuple):
    seconds: float
    needs: Resources


USUAL = Cost(30, Resources(cores=0.4, memory_gb=1, disk_gb=0.5))


def read_costs(path: Path) -> dict[str, Cost]:
    rows = (line.split() for line in path.read_text().splitlines() if not line.startswith("#"))
    return {row[0]: Cost(float(row[1]), Resources(*map(float, row[2:]))) for row in rows if row}


def write_costs(path: Path, costs: dict[str, Cost]) -> None:
    lines = [HEADING]
    for case, (seconds, needs) in sorted(costs.items()):
        spread = needs._replace(cores=needs.cores * seconds / USUAL.seconds)
        if seconds > USUAL.seconds or not USUAL.needs.suffice_for([spread]):
            figures = (f"{max(pair):.1f}" for pair in zip(needs, USUAL.needs, strict=True))
            lines.append(f"{case} {seconds:.0f} {' '.join(figures)}\n")
    path.write_text("".join(lines))


def available(cores: float) -> Resources:
    memory = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    memory_gb = int(memory["MemAvailable:"]) * 1024 / GB
    disk_gb = shutil.disk_usage(tempfile.gettempdir()).free / GB
    return Resources(cores, memory_gb * USABLE_SHARE, disk_gb * USABLE_SHARE)


def run_within(
    limits: Resources, costs: dict[str, Cost], run: Callable[[str], T]
) -> Iterator[tuple[str, T]]:
    """Starts the longest cases that fit. One that exceeds the limits by itself runs alone."""
    waiting = sorted(costs, key=lambda case: -costs[case].seconds)
    running: dict[Future[T], str] = {}
    with ThreadPoolExecutor(len(costs)) as pool:
        while waiting or running:
            for case in waiting.copy():
                needs = [costs[each].needs for each in (case, *running.values())]
                if not running or limits.suffice_for(needs):
                    waiting.remove(case)
                    running[pool.submit(run, case)] = case
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                yield running.pop(future), future.result()


def wait_and_measure(process: subprocess.Popen[bytes], folder: str) -> Cost:
    """Waits for a case that has a /proc of its own, and keeps its files in `folder`."""
    began = time.monotonic()
    memory_gb = disk_gb = 0.0
    while True:
        time.sleep(SAMPLE_EVERY_S)
        ended, status, usage = os.wait4(process.pid, os.WNOHANG)
        if ended:
            process.returncode = os.waitstatus_to_exitcode(status)
            seconds = time.monotonic() - began
            cores = (usage.ru_utime + usage.ru_stime) / seconds
            return Cost(seconds, Resources(cores, memory_gb, disk_gb))
        memory_gb = max(memory_gb, _resident_bytes(process.pid) / GB)
        disk_gb = max(disk_gb, _stored_bytes(folder) / GB)


def _resident_bytes(pid: int) -> int:
    pages = 0
    with contextlib.suppress(OSError):  # A process may end meanwhile.
        for statm in Path(f"/proc/{pid}/root/proc").glob("[0-9]*/statm"):
            pages += int(statm.read_text().split()[1])
    return pages * os.sysconf("SC_PAGE_SIZE")


def _stored_bytes(folder: str) -> int:
    report = subprocess.run(["du", "-sB1", folder], capture_output=True, check=False).stdout
    return int(report.split()[0]) if report else 0
