#!/usr/bin/env python3
"""Subclasses of `str` that give other results than in CPython 3.11. Arguments name the cases to run."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main
from small_differences import compare
from stage import run_cases

MARKUP = """
import html

class Markup(str):
    def __radd__(self, other):
        return Markup("".join([html.escape(other), self]))

class Field:
    def __repr__(self):
        return {kind}("<input>")

def main():
    return repr(dict(name=Field()))
"""
COLUMNS = """
import enum

class Column(str, enum.Enum):
    UNITS = "units"

def label(**fields):
    return [str(name) for name in fields]

def main():
    return label(**{{{key}: 3}})
"""

CASES = {
    "markup-in-a-dict": partial(compare, MARKUP.format(kind="Markup")),
    "plain-text-in-a-dict": partial(compare, MARKUP.format(kind="str")),
    "member-as-a-keyword": partial(compare, COLUMNS.format(key="Column.UNITS")),
    "plain-keyword": partial(compare, COLUMNS.format(key="Column.UNITS.value")),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
