#!/usr/bin/env python3
"""Runs random programs under both Waypoint and CPython, and reports each difference.

The programs that differ are kept, each with CPython's output (.out) and Waypoint's (.actual).
"""

import argparse
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import zip_longest
from pathlib import Path

import generate

TIMEOUT_SECONDS = 60
MAX_SHOWN_BYTES = 300
MAX_SHOWN_ERROR_LINES = 6


def first_difference(expected, actual):
    pairs = zip_longest(expected.splitlines(keepends=True), actual.splitlines(keepends=True))
    for number, (wanted, got) in enumerate(pairs, 1):
        if wanted != got:
            return [f"output line {number}", f"CPython:  {shown(wanted)}", f"Waypoint: {shown(got)}"]
    return []


def shown(line):
    if line is None:
        return "(no more output)"
    return repr(line[:MAX_SHOWN_BYTES].decode(errors="replace"))


def differences(binary, program):
    """Lines that say how Waypoint's run of the program differs from CPython's; none if they agree."""
    command = [binary, "run", str(program)]
    try:
        run = subprocess.run(command, capture_output=True, stdin=subprocess.DEVNULL, timeout=TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        return [f"still running after {TIMEOUT_SECONDS} seconds"]
    lines = first_difference(program.with_suffix(".out").read_bytes(), run.stdout)
    if run.returncode != 0:
        lines.append(f"exit status {run.returncode}")
        lines += run.stderr.decode(errors="replace").splitlines()[-MAX_SHOWN_ERROR_LINES:]
    if lines:
        program.with_suffix(".actual").write_bytes(run.stdout)
    return lines


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the waypoint executable")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=100)
    options = parser.parse_args()

    folder = Path(tempfile.mkdtemp(prefix="waypoint-oracle-"))
    programs = generate.write_programs(folder, options.seed, options.count)
    differing = 0
    with ThreadPoolExecutor(os.cpu_count()) as pool:
        for program, lines in zip(programs, pool.map(partial(differences, options.binary), programs)):
            if lines:
                differing += 1
                print(program, *lines, sep="\n    ", flush=True)
            else:
                program.with_suffix(".out").unlink()
                program.unlink()
    print(f"{len(programs)} programs, {differing} differ")
    if differing:
        return 1
    folder.rmdir()
    return 0


if __name__ == "__main__":
    sys.exit(main())
