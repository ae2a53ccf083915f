"""Uses of scanned rows, whose results, fuel and images must not depend on when their fields are made."""

import copy
import json
from decimal import Decimal
from operator import itemgetter
from typing import Any

from waypoint import move, rebind

NAMES = ["a", "b", "é", "a_name_of_over_15_bytes", "a_name_that_has_well_over_32_bytes", "missing"]

Rows = list[tuple[str, Any]]


def carry(rows: Rows) -> object:
    return rows


def by_name(rows: Rows) -> object:
    found = []
    for _, row in rows:
        for name in NAMES:
            try:
                assert row[name] is row[name] is row.get(name)
                found.append(row[name])
            except (KeyError, TypeError) as error:
                found.append(str(error))
    return found, rows


def by_getter(rows: Rows) -> object:
    found: list[object] = []
    for _, row in rows:
        try:
            found += ["b" in row, NAMES[3] not in row, row.get("missing", 7), row["a"]]
            found += [itemgetter("b", "a")(row), itemgetter(NAMES[3])(row), row.get(1)]
        except (AttributeError, KeyError, TypeError) as error:
            found.append(str(error))
    return found


def change(rows: Rows) -> object:
    for at, (key, row) in enumerate(rows):
        try:
            held = row["b"]
            if isinstance(held, list):
                held.append(row if at % 5 == 0 else key)
            if at % 3 == 0:
                row["new"] = len(row)
            if at % 7 == 0:
                move(row)
            assert row["b"] is held
        except (KeyError, TypeError):
            pass
    return rows


def whole(rows: Rows) -> object:
    return copy.deepcopy(rows) == rows, [{**row} for _, row in rows if isinstance(row, dict)]


def keep_few(rows: Rows) -> object:
    del rows[3:]
    return change(rows)


def main(use: str, decimals: bool, texts: list[str]) -> None:
    table = rebind("rows", decimals=decimals)
    if texts:
        expected = [json.loads(text, parse_float=Decimal if decimals else None) for text in texts]
        assert repr([row for _, row in table.scan()]) == repr(expected)
        assert repr([row for _, row in table.items()]) == repr(expected)
    kept = globals()[use](table.scan())
    for _ in range(300):
        bytes(10_000)
    table.delete("which shows the state")
    print(kept if texts else None)
