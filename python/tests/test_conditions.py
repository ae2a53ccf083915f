"""Conditional writes."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from waypoint.client import ConditionFailed, Invalid, Operation


def test_a_bounded_add_changes_one_field(cluster):
    table = cluster.client.table("depot-0", "inventory")
    table.put("bolts", {"qty": 3, "bin": "A"})
    assert table.add("bolts", -2, field="qty", min=0) == 1
    for amount in (-2, 9):
        with pytest.raises(ConditionFailed):
            table.add("bolts", amount, field="qty", min=0, max=5)
    assert table.get("bolts") == {"qty": 1, "bin": "A"}


def test_a_check_tells_null_from_absent(cluster):
    table = cluster.client.table("depot-0", "inventory")
    table.transact(Operation.check("a", absent=True), Operation.put("a", None))
    table.transact(Operation.check("a", equals=None))
    for check in (Operation.check("a", absent=True), Operation.check("b", equals=None)):
        with pytest.raises(ConditionFailed):
            table.transact(Operation.put("c", 1), check)
    with pytest.raises(Invalid):
        table.transact(Operation.check("a"))
    assert table.scan() == [("a", None)]


def test_checked_updates_lose_none_of_each_others(cluster):
    table = cluster.client.table("depot-0", "inventory")
    table.put("log", [])

    def append(clerk):
        while True:
            old = table.get("log")
            check, put = Operation.check("log", equals=old), Operation.put("log", [*old, clerk])
            try:
                return table.transact(check, put)
            except ConditionFailed:
                continue

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(append, range(24)))
    assert sorted(table.get("log")) == list(range(24))
