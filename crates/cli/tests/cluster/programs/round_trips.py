"""Asserts that a value which is read from a database and written back is unchanged."""

import copy
import json
import pickle
from datetime import timedelta
from decimal import Decimal
from typing import Any

from waypoint import Json, SqlError, rebind, travel

db = rebind("db")

KEPT = {
    "jsonb": ["[]", "[[]]", "{}", "7", "true", "[1]", r'["a\n\"\\", null, ["é"]]', '{"a": 1.10}'],
    "json": ["[]", "true"],
    "document": ["[]", "7"],
    "jsonb[]": ["{}", '[0:1]={"{}","{}"}'],
    "interval": ["1 mon", "-1 year 2 days", "24:00", "-01:00:00.000001", "1 day -1 hour", "2000000000 hours", "0"],
    "interval[]": ['{"1 mon",NULL}', '[2:2][0:0]={{"-01:00"}}'],
    "int[]": ["{}", "[0:1]={7,8}", "{NULL}", "[-1:-1][1:2]={{7,NULL}}"],
    "text[]": ["{}", '[0:1]={a,"NULL"}', r'{"","\\","{}"}'],
    "text": ["", "{}", "01234"],
    "real": ["7.038531e-26", "3.4028235e38", "1e-45", "-0", "NaN"],
    "float8": ["5e-324", "-0", "-Infinity"],
    "numeric": ["0.0000000000", "1e-40", "1e40", "-12.3400", "NaN"],
    "time": ["23:59:59.999999"],
    "timetz": ["01:00+05:45:10"],
    "timestamptz": ["0001-01-01 00:00+00", "9999-12-31 23:59:59.999999+00"],
    '"char"': ["", "a"],
    "char(4)": ["a"],
    "oid": ["4294967295"],
    "bigint": ["-9223372036854775808"],
}
# Each with its exception's SQLSTATE, or else its class.
REFUSED = [
    ("jsonb", ['"bolt"', '""', '"7"', '"1e999"', '"null"'], "TypeError"),
    ("jsonb[]", ['{"[1, 2]","[3]"}'], "42804"),
    ("jsonb[]", ['{"[]"}', r'{"\"7\"",NULL}', '{"[{}]"}'], "TypeError"),
    ("jsonb[]", ['{"null"}', r'{"\"{}\""}', '[0:1]={"{}",NULL}'], "TypeError"),
    ("jsonb", ['"[1]"', '" {}"', "null"], "TypeError"),
    ("document", ['"{}"', '"7"', "null"], "TypeError"),
    ("json", [" null ", '"true"'], "TypeError"),
    ("time", ["24:00"], "OverflowError"),
    ("timetz", ["24:00+01"], "OverflowError"),
    ("time[]", ["{24:00}"], "OverflowError"),
    ('"char"', ["é"], "ValueError"),
    ("date", ["infinity", "0001-01-01 BC"], "OverflowError"),
    ("timestamp", ["-infinity"], "OverflowError"),
]


def value(expression: str, *params: object) -> Any:
    return db.query(f"select {expression} as it", *params)[0]["it"]


def write_back(kind: str, text: str) -> None:
    with db.transaction():
        db.execute(f"create temp table one (before {kind}, after {kind})")
        [row] = db.query(f"insert into one values ($1::text::{kind}) returning before", text)
        db.execute("update one set after = $1", copy.deepcopy(row)["before"])
        [row] = db.query("select before::text, after::text from one")
    assert row["before"] == row["after"], (kind, row)


def main() -> object:
    db.execute("create domain document as jsonb")
    for kind, texts in KEPT.items():
        for text in texts:
            write_back(kind, text)
    for kind, texts, expected in REFUSED:
        for text in texts:
            try:
                write_back(kind, text)
            except (OverflowError, SqlError, TypeError, ValueError) as refusal:
                assert getattr(refusal, "sqlstate", type(refusal).__name__) == expected, text
                continue
            raise AssertionError(text)
    db.execute("create table told (kept jsonb, other jsonb, note text)")
    for text, other in ("null", None), ('"[1]"', "[1]"):
        read = value("$1::text::jsonb", text)
        insert = "insert into told values ($1, $2::text::jsonb, $3) returning kept::text, other::text, note"
        assert db.query(insert, Json(read), read, read) == [{"kept": text, "other": other, "note": read}]
    assert json.loads(read) == [1]
    assert value("$1", ["a", None]) == ["a", None] and value("$1", []) == []
    assert value("$1", [2**53 + 1, 0.5]) == [2**53 + 1, Decimal("0.5")] and repr(value("$1", [1, 0.5])) == "[1.0, 0.5]"
    assert value("$1::text::jsonb", "7") == 7
    assert db.query("select interval '1 mon' as a, 1 as b, 2 as a") == [{"a": 2, "b": 1}]
    try:
        value("$1::int[]", ["a"])
    except SqlError as error:
        assert error.sqlstate == "22P02"

    month, seven = value("interval '1 mon'"), value("to_jsonb(text '7')")
    assert (month, repr(month), month + month) == (timedelta(30), repr(timedelta(30)), timedelta(60))
    assert value("$1::text", seven) == pickle.loads(pickle.dumps(seven)) == "7"
    assert json.dumps({seven: seven}) == '{"7": "7"}' and type(value("to_jsonb(text 'bolt')")) is str
    assert value("$1::text::jsonb", value("to_jsonb(text '[1]')")) == [1]
    assert value("$1::text[]", value("array[to_jsonb(text '7')]")) == ["7"]
    assert value("1 = any($1)", value("array[to_jsonb(1)]"))
    shifted = value("'[0:0]={7}'::int[]")
    shifted.append(8)
    assert value("$1", shifted) == [7, 8]
    with db.transaction():
        db.execute("create temp table written ()")
        assert len(db.query("select interval '1 mon' as a from generate_series(1, 9000)")) == 9000
    travel("depot-1")
    rebind("inventory").put(seven, [seven, shifted])
    assert rebind("inventory").get("7") == ["7", [7, 8]]
    return seven, shifted
