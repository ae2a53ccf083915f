#!/usr/bin/env python3
"""Times each program in interpreter/ under Waypoint and under the CPython that runs this script.

    cargo build --release && benches/interpreter.py [--repeats N] [case ...]

A time is the least CPU time of several runs of the whole process, start-up included, which a busy
machine disturbs less than the clock. The two must print the same. CPython runs without its site
packages, which only slow its start. Use one that was built with profile-guided optimisation, as a
distribution's is: one from pyenv is up to a third slower.
"""

import argparse
import resource
import statistics
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
HEADLINE = ["calls", "dict_updates", "string_building", "record_processing"]
FUEL = 10**12


def children_seconds():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def timed(command):
    before = children_seconds()
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
    return children_seconds() - before, output


def speedup(case, options):
    path = HERE / "interpreter" / f"{case}.py"
    ours, theirs = [], []
    for _ in range(options.repeats):
        seconds, output = timed([options.waypoint, "run", "--fuel", str(FUEL), path])
        ours.append(seconds)
        seconds, expected = timed([sys.executable, "-I", "-S", path])
        theirs.append(seconds)
        if output != expected:
            sys.exit(f"{case}: printed {output!r}, but CPython printed {expected!r}")
    ratio = min(theirs) / min(ours)
    print(f"{case:20}{min(ours) * 1000:9.0f} ms{min(theirs) * 1000:9.0f} ms{ratio:9.2f}x", flush=True)
    return ratio


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("cases", nargs="*")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--waypoint", default=HERE.parent / "target/release/waypoint")
    options = parser.parse_args()
    everything = sorted(path.stem for path in (HERE / "interpreter").glob("*.py"))
    others = [case for case in everything if case not in HEADLINE]
    print(f"{'':20}{'Waypoint':>12}{'CPython':>12}{'speedup':>10}")
    for group in [options.cases] if options.cases else [HEADLINE, others]:
        mean = statistics.geometric_mean([speedup(case, options) for case in group])
        print(f"{'geometric mean':44}{mean:9.2f}x\n")


if __name__ == "__main__":
    main()
