#!/usr/bin/env python3
"""Rules are evaluated in one namespace, whose `__builtins__` is set before each. Arguments name the cases to run."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import last_line, main, require
from stage import Stage, run_cases

PROGRAM = """
NAMES, ALLOWED = {{}}, {{"len": len, "sum": sum}}

def rule(text):
    NAMES["__builtins__"] = {}
    return eval(text, NAMES)

RULES = [rule("lambda rows: sum(2 * row for row in rows)"), rule("lambda rows: len(rows)")]

def main():
    return sum(each([1, 2]) for each in RULES)
"""


def rules_apply(builtins):
    with Stage(1, 2) as stage:
        (program := stage.folder / "job.py").write_text(PROGRAM.format(builtins))
        done = stage.attempt("run", program, timeout_s=60)
        require(done.stdout.strip() == "8", f"it gives {done.stdout.strip() or last_line(done.stderr)}, and CPython 8")
        return "the rules apply"


CASES = {
    "equal-builtins": lambda: rules_apply("dict(ALLOWED)"),
    "same-builtins-control": lambda: rules_apply("ALLOWED"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
