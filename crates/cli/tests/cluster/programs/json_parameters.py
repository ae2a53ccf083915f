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


def value_of(expression: str, *params: object) -> Any:
    try:
        return db.query(f"select {expression} as it", *params)[0]["it"]
    except TypeError as refusal:
        assert "::jsonb" in str(refusal), refusal
        return TypeError


def check_lists_of_dicts() -> None:
    items, array = [{"a": 1}], "array['0'::jsonb]"
    for expression in "'[0]'::jsonb || $1", "to_jsonb('[0]'::jsonb || $1)", "'[0]'::jsonb || to_jsonb($1)", f"{array} || $1":
        assert value_of(expression, items) == [0, *items], expression
    assert value_of(f"{array} || $1::jsonb[]", items) == [0, *items]
    assert value_of(f"jsonb_build_array($1 || '[0]'::jsonb, {array} || $2, $3)", items, items, items) == [
        [*items, 0],
        [0, *items],
        items,
    ]
    assert value_of("$1", items) == value_of("(select jsonb_agg(it) from unnest($1) as it)", items) == items
    assert value_of("(select '[0]'::jsonb || it from (select $1 as it) as given)", items) is TypeError
    assert value_of("$1::text", [1, "a"]) is TypeError
    assert value_of(f"jsonb_build_array(to_jsonb($1), {array} || $1)", items) == [items, [0, *items]]
    assert value_of(f"jsonb_build_array('[0]'::jsonb || $1, {array} || $1)", items) is TypeError
    rows = ", ".join(f"(to_jsonb(${row + 1}))" for row in range(300))
    for item, first in ("it", items), ("'[0]' || it", [0, *items]):
        assert value_of(f"(select jsonb_agg({item}) from (values {rows}) as v (it))", *[items] * 300) == [first] * 300


def check_several_parameters() -> None:
    for last, values in ("$3 * $4", (3, 4)), ("(jsonb_build_object('n', $3) ->> 'n')::int * $4", (6, 2)):
        statement = f"insert into docs (doc, plain, id) values ($1, $2, {last}) returning doc, plain, id"
        assert db.query(statement, [1, 2], True, *values) == [{"doc": [1, 2], "plain": True, "id": 12}], last
    rows = ", ".join(f"(${3 * row + 1} * ${3 * row + 2}, ${3 * row + 3})" for row in range(40))
    assert db.execute(f"insert into docs (id, doc) values {rows}", *[20, 30, [4]] * 40) == 40


def main() -> None:
    check_lists_of_dicts()
    check_several_parameters()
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
