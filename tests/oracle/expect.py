#!/usr/bin/env python3
"""Checks that each tests/language/TOPIC/NAME.out is what CPython prints for NAME.py, or rewrites it."""

import argparse
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cpython

CORPUS = Path(__file__).resolve().parent.parent / "language"


def check(program, write):
    """What is wrong with the program's .out file, or None."""
    try:
        output = cpython.output_of(program)
    except cpython.OracleError as error:
        return str(error)
    expected = program.with_suffix(".out")
    if expected.exists() and expected.read_bytes() == output:
        return None
    if not write:
        return f"{expected.name} is missing or is not CPython's output; rewrite it with --write"
    expected.write_bytes(output)
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="*", type=Path, help="default: the whole corpus")
    parser.add_argument("--write", action="store_true", help="rewrite the .out files")
    options = parser.parse_args()
    cpython.require_supported_version()

    programs = options.programs or sorted(CORPUS.glob("*/*.py"))
    with ThreadPoolExecutor(os.cpu_count()) as pool:
        verdicts = list(pool.map(lambda program: check(program, options.write), programs))
    problems = [f"{program}: {verdict}" for program, verdict in zip(programs, verdicts) if verdict]
    for problem in problems:
        print(problem)
    print(f"{len(programs)} programs, {len(problems)} with problems")
    return 1 if problems or not programs else 0


if __name__ == "__main__":
    sys.exit(main())
