#!/usr/bin/env python3
"""Writes `tables.py` from the `unicodedata` of CPython 3.11."""

import textwrap
import unicodedata
from collections.abc import Callable, Iterator
from pathlib import Path

CHARACTERS = [chr(code) for code in range(0x110000)]
OLD = unicodedata.ucd_3_2_0
PROPERTIES: dict[str, Callable[[str], object]] = {
    "BIDIRECTIONAL": unicodedata.bidirectional,
    "DECOMPOSITION": lambda it: unicodedata.decomposition(it).replace(" ", "_"),
    "MIRRORED": unicodedata.mirrored,
    "WIDTH": unicodedata.east_asian_width,
    "DIGIT": lambda it: "" if it.isdecimal() else unicodedata.digit(it, ""),
    "NUMERIC": lambda it: "" if it.isdecimal() else unicodedata.numeric(it, ""),
    "OLD_BIDIRECTIONAL": OLD.bidirectional,
    "OLD_CATEGORY": OLD.category,
}
HEAD = '''"""`_unicode_tables`: what our natives do not know about characters. `make.py` writes this file.

A table is the first code of each run of characters with one value, in hexadecimal, and that value.
"""


def _table(text: str) -> tuple:
    runs = [run.split(":") for run in text.split()]
    return tuple([int(start, 16) for start, _ in runs]), tuple([value for _, value in runs])

'''


def runs(value_of: Callable[[str], object]) -> Iterator[str]:
    last = None
    for code, value in enumerate(map(value_of, CHARACTERS)):
        if value != last:
            yield f"{code:X}:{value}"
        last = value


if __name__ == "__main__":
    assert unicodedata.unidata_version == "14.0.0"
    text = HEAD
    for name, value_of in PROPERTIES.items():
        lines = textwrap.fill(" ".join(runs(value_of)), 2000, break_long_words=False, break_on_hyphens=False)
        text += f'\n{name} = _table("""{lines}""")\n'
    Path(__file__).with_name("tables.py").write_text(text)
