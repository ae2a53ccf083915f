"""Asserts what the language reference says of statements and transaction blocks."""

from collections.abc import Callable, Iterator
from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import Decimal
from typing import Any
from uuid import UUID

from waypoint import SqlError, agent, me, random, rebind, receive, resource, send, sleep, spawn, travel

db = rebind("db")


def raised(f: Callable[..., object], *args: object) -> str | None:
    try:
        f(*args)
    except SqlError as error:
        return error.sqlstate
    except Exception as error:
        return type(error).__name__
    return None


def value(expression: str, *params: object) -> Any:
    return db.query(f"select {expression} as it", *params)[0]["it"]


def take_notes() -> list[object]:
    return [row["note"] for row in db.query("delete from notes returning note")]


def note(text: object) -> None:
    assert db.execute("insert into notes values ($1)", str(text)) == 1


def in_block(f: Callable[..., object], *args: object) -> object:
    with db.transaction():
        note("block")
        return f(*args)


def values() -> None:
    zone = timezone(timedelta(hours=-5))
    all: list[object] = [None, True, 7, -(2**40), "é'\\", 0.1, float("-inf"), b"\0\xff", UUID(int=7)]
    all += map(Decimal, ["19.90", "-0.00001", "0", "1200000", "12345678901234567890.5", "NaN"])
    all += date(1999, 12, 31), datetime(1969, 1, 2, 3, 4, 5, 6), datetime(2030, 1, 2, tzinfo=UTC)
    all += time(1, 2, 3, 4), time(23, 0, tzinfo=zone), timedelta(-1, 5, 6), {"a": [1.5, None]}
    all += [[1, None], [2**40, 3]], [date(2020, 2, 29)], [{"a": '"'}], [b"\\"]
    for each in all:
        assert repr(value("$1", each)) == repr(each), (each, value("$1", each))
    assert value("$1::text[]", ['a"b', "NULL", None]) == ['a"b', "NULL", None]
    assert value("$1::int[]", []) == [] and value("2 = any($1)", [1, 2])
    assert value("$1", datetime(2030, 1, 2, tzinfo=zone)).hour == 5


def errors() -> None:
    assert raised(db.execute, "selec 1") == raised(db.execute, "select 1; select 2") == "42601"
    assert raised(value, "pg_sleep(100)") == "57014"
    assert raised(value, "point(1, 2)") == raised(value, "$1", object()) == "TypeError"
    assert raised(value, "$1::int") == raised(db.get, "key") == "TypeError"
    assert raised(value, "repeat('x', 1000), generate_series(1, 100000000)") == "ValueError"
    assert len(value("repeat('x', 1000000)")) == 1000000
    assert raised(in_block, value, "repeat('x', 1000000)") == "ValueError"
    assert raised(db.execute, "begin") == raised(db.execute, "do 'begin commit; end'") == "RuntimeError"
    hidden = "do $$ begin execute 'delete from way' || 'point.slots'; end $$"
    assert raised(db.execute, "delete from waypoint.slots") == raised(db.execute, hidden) == "42501"
    db.execute("create function run(sql text) returns int language plpgsql as 'begin execute sql; return 1; end'")
    for write in "delete from waypoint.slots", "truncate waypoint.slots", "select waypoint.fence('', '{0}', 9, '{0}')":
        assert raised(value, "run($1)", write) == "42501"
    assert raised(db.query, "copy notes to stdout") == "0A000"
    assert raised(in_block, db.execute, "set local transaction_read_only = on") == "25006"
    db.execute("set search_path = nowhere")
    assert take_notes() == []


def yielding() -> Iterator[None]:
    with db.transaction():
        yield


def after_an_error() -> None:
    assert (raised(value, "1 / 0"), raised(note, "more")) == ("22012", "25P02")


def blocks() -> None:
    stock = rebind("inventory")
    calls: list[Any] = [(sleep, 0), (travel, "depot-1"), (stock.get, "a"), (agent, int), (in_block, int)]
    assert {raised(in_block, *call) for call in calls} == {raised(list, yielding())} == {"RuntimeError"}
    assert raised(in_block, after_an_error) == "25P02"
    assert raised(in_block, note, "block") == "23505"
    assert take_notes() == []
    with db.transaction("repeatable read"):
        level, drawn = value("current_setting('transaction_isolation')"), random()
        note(drawn)
        send(me(), spawn(sum, [1, 2]))
        assert sum(each for each in range(1_000_000)) > 0
    assert (level, take_notes(), receive().join()) == ("repeatable read", [str(drawn)], 3)
    assert raised(receive, 0) == "TimeoutError"


def from_afar() -> None:
    pinned = resource("db")
    travel("depot-1")
    assert pinned.query("select 1 as one") == [{"one": 1}]
    assert raised(pinned.transaction().__enter__) == "RuntimeError"
    assert raised(value, "1") == "NoSuchResource"


def main() -> None:
    db.execute("create table notes (note text unique deferrable initially deferred)")
    for check in values, errors, blocks, from_afar:
        check()
