"""Asserts that a JSON parameter has one meaning or is refused, wherever its value has been."""

import json
from decimal import Decimal
from typing import Any

from waypoint import Json, SqlError, rebind, spawn

db = rebind("db")

PLAIN = ["7", "1.10", "0.12345678901234567890123", "10000000000000000000000", "true", '{"a": null}', "[]", "[1, null]"]
PLAIN += ["[true, false]", '["7", null]', '[1, "a", {"b": [2.50]}]', '[{"a": "\\\\"}]', "[{}, null]", "[[1], [2, [3]]]"]
BARE = ["null", '"7"', '"[1]"', '"bolt"', '""']


def read(text: str, kind: str = "jsonb") -> Any:
    return db.query(f"select $1::text::{kind} as doc", text)[0]["doc"]


def through_a_table(text: str) -> Any:
    rebind("inventory").put("doc", read(text))
    return rebind("inventory").get("doc")


def stored(column: str, value: object) -> Any:
    try:
        [row] = db.query(f"insert into docs (id, {column}) values ($1, $2) returning to_jsonb({column})::text as it", 1, value)
    except TypeError as refusal:
        assert "Json(" in str(refusal) and "::text" in str(refusal), refusal
        return TypeError
    return row["it"]


def main() -> None:
    for text in PLAIN + BARE:
        for value in read(text), through_a_table(text), spawn(read, text).join():
            for column in "doc", "plain":
                assert stored(column, Json(value)) == text, (text, column)
                assert stored(column, value) == (TypeError if text in BARE else text), (text, column)
        assert stored("docs", [Json(read(text)), {}]) == f"[{text}, {{}}]", text
    for items in ["7"], [None], [{}, None], [{}, "7"], [[{}]], [[]], read(r'{"\"7\"",1}', "jsonb[]"):
        assert stored("docs", items) is TypeError, items
    assert (stored("docs", None), stored("docs", [])) == (None, "[]")
    assert stored("doc", {"a": Json(None), "b": Decimal("1.50")}) == '{"a": null, "b": 1.50}'
    [row] = db.query("select $1::text::jsonb as parsed, $2::text::jsonb is null as empty", json.dumps([1]), None)
    assert row == {"parsed": [1], "empty": True}
    with db.transaction():
        db.execute("insert into docs values ($1 * $2, $3)", 2, 3, 7)
        assert db.query("select id, $2 as other from docs where doc = $1 and id > $3", 7, 2, 1) == [{"id": 6, "other": 2}]
        assert db.query("select $1::jsonb -> $2 as it", [4, 5], 1) == [{"it": 5}]
    try:
        db.execute("insert into docs (id) values ($1)", True)
    except SqlError as error:
        assert error.sqlstate == "42804"
    else:
        raise AssertionError("a boolean has become a number")
