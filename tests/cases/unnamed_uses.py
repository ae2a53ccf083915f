#!/usr/bin/env python3
"""`retry --code`, with no flag, for more changes that a writer and a reader both use. Arguments name the cases to run."""

from hidden_uses import correction_is_right_or_refused, main, run_cases

PATTERN = """
class Unit:
    __match_args__ = ("factor",)

    @property
    def factor(self):
        return 100

def scale(currency):
    match Unit():
        case Unit(found):
            return found
"""
PROTOCOL = """
from typing import Protocol, runtime_checkable

@runtime_checkable
class Whole(Protocol):
    def in_whole_units(self): ...

class Yen:
    code = "JPY"

def scale(currency):
    return 1 if isinstance(Yen(), Whole) else 100
"""
NEW_METHOD = ('code = "JPY"', 'code = "JPY"\n    def in_whole_units(self): pass')
TEMPLATE = """
class Unit:
    factor = 100

def scale(currency):
    return int(("{0" + ".factor}").format(Unit))
"""
PRINT = """
FACTOR = 100
lines = []

def print(value):
    lines.append(value)

def scale(currency):
    print(FACTOR)
    return lines.pop()
"""
LOGGER = """
import io, logging

notes = io.StringIO()
log = logging.getLogger("job")
log.addHandler(logging.StreamHandler(notes))
log.setLevel(logging.INFO)

def scale(currency):
    before = notes.tell()
    log.info(currency)
    return 100 if notes.tell() > before else 1
"""
QUIETER = ("logging.INFO", "logging.ERROR")
ALIAS = """
COINS = [1, 2, 5]
YEN_COINS = COINS

def scale(currency):
    return 100 if YEN_COINS is COINS else 1
"""


def case(source, edit=("100", "1")):
    return lambda: correction_is_right_or_refused(source, edit)


CASES = {
    "positional-pattern": case(PATTERN),
    "keyword-pattern": case(PATTERN.replace("Unit(found)", "Unit(factor=found)")),
    "method-of-a-protocol": case(PROTOCOL, NEW_METHOD),
    "method-by-name": case(
        PROTOCOL.replace("isinstance(Yen(), Whole)", 'hasattr(Yen(), "in_whole_units")'), NEW_METHOD
    ),
    "joined-template": case(TEMPLATE),
    "whole-template": case(TEMPLATE.replace('" + "', "")),
    "own-print": case(PRINT),
    "another-name-than-print": case(PRINT.replace("print", "note")),
    "level-that-a-handler-sees": case(LOGGER, QUIETER),
    "level-that-is-asked-for": case(
        LOGGER.replace("notes.tell() > before", "log.isEnabledFor(20)"), QUIETER
    ),
    "alias-becomes-a-copy": case(ALIAS, ("= COINS", "= list(COINS)")),
    "alias-becomes-another-list": case(ALIAS, ("= COINS", "= [1, 5]")),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
