#!/usr/bin/env python3
"""`retry --code`, with no flag, for values that are read indirectly. Arguments name the cases to run."""

from hidden_uses import main, run_cases
from unnamed_uses import case

EVALUATED = """
FACTOR = 100
RULE = compile("FACTOR", "rule", "eval")
evaluate = eval

def scale(currency):
    return evaluate(RULE)
"""
MODULES = """
import cmath, math, sys

sys.modules["arithmetic"] = math

def scale(currency):
    import arithmetic
    return 100 if isinstance(arithmetic.sqrt(1), float) else 1
"""
NAMED = MODULES.replace('sys.modules["arithmetic"]', "arithmetic").replace("    import arithmetic\n", "")
SWAP = ("= math", "= cmath")
SHOWN = """
FACTOR = None

def scale(currency):
    try:
        print(f"the factor is {FACTOR:.2f}")
    except TypeError:
        return 100
    return 1
"""
GIVEN = ("None", "1.0")

CASES = {
    "eval-by-another-name": case(EVALUATED),
    "eval-control": case(EVALUATED.replace("evaluate(", "eval(")),
    "entry-of-sys-modules": case(MODULES, SWAP),
    "entry-control": case(NAMED, SWAP),
    "print-that-raises": case(SHOWN, GIVEN),
    "print-control": case(SHOWN.replace("print(", "str("), GIVEN),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
