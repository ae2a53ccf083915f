"""Asserts that a write is refused if a `None` or a string in it may have been a JSON value, and only then."""

import copy
import json
import operator
import pickle
from collections.abc import Callable
from typing import Any

from waypoint import rebind, spawn

db = rebind("db")

BULK = "insert into docs select unnest($1::jsonb[])"
TAKING: dict[str, Callable[[Any], object]] = {
    "item": lambda row: row["doc"],
    "array": lambda row: row["docs"],
    "getter": lambda row: operator.itemgetter("doc")(row),
    "get": lambda row: row.get("doc"),
    "pop": lambda row: row.pop("doc"),
    "popitem": lambda row: row.popitem(),
    "setdefault": lambda row: row.setdefault("doc"),
    "values": lambda row: [*row.values()],
    "items": lambda row: [*row.items()],
    "dict": dict,
    "display": lambda row: {**row},
    "call": lambda row: (lambda **fields: fields)(**row),
    "update": lambda row: {}.update(row),
    "or": lambda row: row | {},
    "ror": lambda row: {} | row,
    "copy": lambda row: row.copy(),
    "deepcopy": copy.deepcopy,
    "pickle": lambda row: pickle.loads(pickle.dumps(row))["doc"],
    "json": lambda row: json.loads(json.dumps(row)),
}


def read() -> Any:
    return db.query("select 1 as id, jsonb 'null' as doc, array[jsonb 'null'] as docs")[0]


def is_refused(sql: str, parameter: object) -> bool:
    try:
        db.execute(sql, parameter)
    except TypeError:
        return True
    return False


def refusals_after(use: Callable[[Any], object]) -> list[bool]:
    use(spawn(read).join())
    assert not is_refused("select $1::jsonb", None) and not is_refused("select $1::jsonb[]", [None])
    assert not is_refused("insert into docs select unnest($1::text[]::jsonb[])", [None])
    assert db.query("select $1 as a, $2 as b", [None, "a"], [None, {}]) == [{"a": [None, "a"], "b": [None, {}]}]
    assert db.query("insert into docs values ($1) returning doc", [None, "a"]) == [{"doc": [None, "a"]}]
    return [is_refused("insert into docs values ($1)", None), is_refused(BULK, [None]), is_refused(BULK, [{}, None])]


def main() -> object:
    missed = [name for name, use in TAKING.items() if not all(spawn(refusals_after, use).join())]
    assert not missed, missed
    assert not any(refusals_after(lambda row: print(row, row["id"], len(row), list(row))))
    for text in "7", "[1]":
        [row] = db.query("select to_jsonb($1::text) as doc", text)
        assert is_refused(BULK, [row["doc"]]) and not is_refused(BULK, [text]), text
    assert repr(read()) == "{'id': 1, 'doc': None, 'docs': [None]}"
    rebind("inventory").put("row", read())
    assert rebind("inventory").get("row") == read()
    return read()
