#!/usr/bin/env python3
"""`retry --code`, with no flag, for differences that it does not compare. Arguments name the cases to run."""

from hidden_uses import main, run_cases
from unnamed_uses import case

LOGGERS = """
import logging

logging.getLogger("audit").setLevel(logging.INFO)
logging.getLogger("quiet").setLevel(logging.ERROR)
log = logging.getLogger("audit.job")

def scale(currency):
    return 100 if log.isEnabledFor(logging.INFO) else 1
"""
FIELDS = """
from types import SimpleNamespace

UNITS = SimpleNamespace(cents=100, whole=1)

def scale(currency):
    return list(vars(UNITS).values())[0]
"""
SWAP = ("cents=100, whole=1", "whole=1, cents=100")
SHOWN = """
shown = []

class Unit:
    def __init__(self, factor):
        self.factor = factor

    def __str__(self):
        shown.append(self.factor)
        return "unit"

UNIT = Unit(100)

def scale(currency):
    print(UNIT)
    return shown.pop()
"""

CASES = {
    "logger-with-another-parent": case(LOGGERS, ("audit.job", "quiet.job")),
    "logger-control": case(LOGGERS.replace("audit.job", "audit"), ('log = logging.getLogger("audit', 'log = logging.getLogger("quiet')),
    "order-of-attributes": case(FIELDS, SWAP),
    "order-control": case(FIELDS.replace("= SimpleNamespace", "= dict").replace("vars(UNITS)", "UNITS"), SWAP),
    "printed-by-its-own-method": case(SHOWN),
    "printed-control": case(SHOWN.replace("print(", "str(")),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
