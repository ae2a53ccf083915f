#!/usr/bin/env python3
"""Runs CPython's own tests of standard modules under Waypoint, and counts how each case ends.

    python3.11 tests/oracle/cpython_suite.py test_re test_enum

The tests come from the installation of Python that runs this script. They run at a top level, over the small stand-in for
`test.support` in `support/`. A case counts only if it passes that way under CPython. `Unsupported` ends a run, so the
script starts another from the next case. A case that needs the time or chance runs again in an agent.
"""

import argparse
import ast
import collections
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TESTS = Path(os.__file__).parent / "test"
HELPERS = ["mapping_tests.py", "seq_tests.py", "list_tests.py", "string_tests.py", "re_tests.py", "test_set.py"]
# `test_decimal` makes its cases for these files in `load_tests`, beside others that need `doctest`.
DECIMAL_FILES = """
class FileCases(IBMTestCases, unittest.TestCase):
    decimal = C
for name in sorted(os.listdir(directory)):
    setattr(FileCases, "test_" + name.partition(".")[0], lambda self, name=name: self.eval_file(directory + name))
"""
DRIVER = """
import random, sys, unittest
random.seed(1)
import {module} as module

def cases(suite):
    for each in suite:
        yield from cases(each) if isinstance(each, unittest.TestSuite) else [each]

if hasattr(module, "load_tests"):
    del module.load_tests

def run():
    for number, case in enumerate(cases(unittest.defaultTestLoader.loadTestsFromModule(module))):
        if number >= {first} and ({only} is None or case.id() in {only}):
            print("\\n@start", number, case.id(), file=sys.__stdout__)
            result = unittest.TestResult()
            unittest.TestSuite([case]).run(result)
            problems = [text.strip().splitlines()[-1] for _, text in result.errors + result.failures]
            print("\\n@end", "failed" if problems else "skipped" if result.skipped else "passed", *problems[:1], file=sys.__stdout__)
    print("\\n@done", file=sys.__stdout__)

if {only} is None:
    run()
else:
    main = run
"""


def outcomes(command, folder, module, only=None):
    """A dict from each case's number to its name, how it ended, and why. With `only`, those cases run in an agent."""
    found, first = {}, 0
    while True:
        (folder / "driver.py").write_text(DRIVER.format(module=module, first=first, only=only))
        run = subprocess.run([*command, "driver.py"], cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                             stdin=subprocess.DEVNULL, text=True, errors="replace")
        lines, running = run.stdout.splitlines(), None
        for line in lines:
            mark, *rest = line.split(" ", 2)
            if mark == "@start":
                running = int(rest[0]), rest[1]
            elif mark == "@end":
                found[running[0]], running = (running[1], rest[0], "".join(rest[1:])), None
            elif mark == "@done":
                return found
        last = ([line for line in lines if line.startswith(("Unsupported", "BudgetExceeded"))] or [line for line in lines if line])[-1]
        if running is None:
            print(f"{module} cannot be loaded: {last}")
            return found
        found[running[0]] = running[1], "unsupported" if last.startswith(("Unsupported", "BudgetExceeded")) else "failed", last
        first = running[0] + 1


def compare(name, command):
    with tempfile.TemporaryDirectory() as folder:
        folder = Path(folder)
        shutil.copytree(Path(__file__).parent / "support", folder / "suite" / "support")
        shutil.copytree(TESTS / "typinganndata", folder / "suite" / "typinganndata")
        for file in [f"{name}.py", *HELPERS]:
            path = TESTS / file if (TESTS / file).exists() else TESTS / name / "__init__.py"
            source = path.read_text()
            if file == "test_decimal.py":
                shutil.copytree(TESTS / "decimaltestdata", folder / "suite" / "decimaltestdata")
                (folder / "suite" / "__init__.py").touch()
                source += DECIMAL_FILES
            if len(source) > 250_000:
                # Waypoint limits the size of a file, so this drops the comments and narrows the indents.
                source = re.sub(r"(?m)^(    )+", lambda it: " " * (len(it[0]) // 4), ast.unparse(ast.parse(source)))
            source = re.sub(r"\b(from|import) test\b", r"\1 suite", source).replace("import suite.", "import suite as test, suite.")
            (folder / "suite" / file).write_text(source.replace("from tempfile import Temp", "from suite.support import Temp", file == "test_csv.py"))
        expected = outcomes([sys.executable, "-B"], folder, f"suite.{name}")
        names = {name for name, end, _ in expected.values() if end == "passed"}
        actual = {name: (end, why) for name, end, why in outcomes(command, folder, f"suite.{name}").values()}
        if need_agent := [name for name, (_, why) in actual.items() if "top level runs when" in why or "at a top level" in why]:
            actual |= {name: (end, why) for name, end, why in outcomes(command, folder, f"suite.{name}", need_agent).values()}
    return {name: actual.get(name, ("not run", "")) for name in sorted(names)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("tests", nargs="+")
    parser.add_argument("--command", default="waypoint run --fuel 3000000000", help="what runs a file")
    parser.add_argument("--verbose", action="store_true", help="list the cases that did not pass")
    options = parser.parse_args()
    total = collections.Counter()
    with ThreadPoolExecutor(8) as pool:
        for name, cases in zip(options.tests, pool.map(lambda it: compare(it, shlex.split(options.command)), options.tests)):
            counts = collections.Counter(end for end, _ in cases.values())
            total += counts
            print(name, dict(counts))
            for case, (end, why) in cases.items():
                if options.verbose and end in ("failed", "unsupported"):
                    print(f"    {end} {'.'.join(case.split('.')[2:])}: {why[:200]}")
    print("in all", dict(total))


if __name__ == "__main__":
    main()
