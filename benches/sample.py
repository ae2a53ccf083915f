#!/usr/bin/env python3
"""Says where this machine's time goes: one line of JSON every few seconds, until it is stopped.

    benches/sample.py [--every SECONDS] > samples.jsonl

`cores` has the machine's cores by what they did. `threads` has those that Waypoint's threads used,
by name, and `queued` those that they waited for. `disk` and `network` are in MB/s, and `disk.busy`
is the share of the time in which the busiest disk had a request.
"""

import argparse
import json
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
Totals = dict[tuple[str, str, str], float]


def machine() -> Totals:
    """Totals since boot, by group, by name, and by the device that they are of."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    totals = {("cores", state, ""): int(ticks[n]) / 100 for n, state in enumerate(STATES)}
    for disk in Path("/sys/block").iterdir():
        if (disk / "device").exists():
            fields = (disk / "stat").read_text().split()
            totals["disk", "read", disk.name] = int(fields[2]) * 512e-6
            totals["disk", "written", disk.name] = int(fields[6]) * 512e-6
            totals["disk", "busy", disk.name] = int(fields[9]) / 1000
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        link, counts = line.split(":")
        totals["network", link.strip(), ""] = int(counts.split()[8]) * 1e-6
    return totals


def threads() -> Totals:
    totals: Totals = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):  # It may end at any moment.
            if (process / "comm").read_text().strip() != "waypoint":
                continue
            for task in (process / "task").iterdir():
                name = (task / "comm").read_text().strip().rstrip("-0123456789")
                ran, queued, _ = (task / "schedstat").read_text().split()
                totals["threads", name, task.name] = int(ran) / 1e9
                totals["queued", name, task.name] = int(queued) / 1e9
    return totals


def rates(before: Totals, after: Totals, seconds: float) -> dict[str, dict[str, float]]:
    groups: dict[str, Counter[str]] = {}
    for key in before.keys() & after.keys():
        group, name, _ = key
        rate = round((after[key] - before[key]) / seconds * 1000)
        sums = groups.setdefault(group, Counter())
        sums[name] = max(sums[name], rate) if name == "busy" else sums[name] + rate
    return {group: {name: n / 1000 for name, n in sums.items() if n} for group, sums in groups.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--every", type=float, default=10)
    every = parser.parse_args().every
    then, before = time.time(), machine() | threads()
    while True:
        time.sleep(every)
        now, after = time.time(), machine() | threads()
        print(json.dumps({"at": round(now), **rates(before, after, now - then)}), flush=True)
        then, before = now, after


if __name__ == "__main__":
    main()
