"""`Decimal` on its way to a cluster and back."""

from decimal import Decimal

import pytest
from waypoint.client import Client, ConditionFailed, Invalid, Operation, Program
from waypoint.client.values import dump, parse

LONG = Decimal("1234567890123456789012345678901234.50")
ECHO = Program.from_source("def main(value): return value")
READ = Program.from_source("from waypoint import rebind\ndef main(): return rebind('inventory').get('0000')")


@pytest.mark.waypoint(decimals=True)
def test_rows_and_results_are_read_as_decimals(cluster):
    client, row = cluster.client, {"price": LONG, "qty": 3, "rate": Decimal("1E+3")}
    client.load("inventory", [("depot-0", f"{number:04}", row) for number in range(500)])
    table = client.table("depot-0", "inventory")
    read = [table.get("0000"), table.scan()[0][1], cluster.run(READ)]
    read += [each.result for each in client.results("runs")]
    read += [each.value for place in [None, "depot-0"] for each in client.dump("inventory", place)]
    assert list(map(repr, read)) == [repr(row)] * 1004
    assert repr(table.add("0000", Decimal("0.10"), field="qty")) == "Decimal('3.10')"
    with pytest.raises(ConditionFailed):
        table.add("0000", Decimal("0.10"), field="qty", max=Decimal("3.19"))
    table.transact(Operation.check("0001", equals=row))


def test_a_load_refuses_one_that_is_not_finite(cluster):
    good = {"price": LONG, "note": None, "is_net": True, "rate": parse(b"0.50"), "tax": 0.2}
    rows = [("depot-0", "a", good), ("depot-0", "b", good | {"price": Decimal("NaN")})]
    with pytest.raises(Invalid, match="row 2"):
        cluster.client.load("inventory", rows)
    assert [dump(row.value) for row in cluster.client.dump("inventory")] == [dump(good)]


def test_any_client_keeps_a_decimals_digits(cluster):
    cluster.client.table("depot-0", "inventory").put("total", LONG)
    assert cluster.client.table("depot-0", "inventory").get("total") == float(LONG)
    assert repr(Client(decimals=True).table("depot-0", "inventory").get("total")) == repr(LONG)


@pytest.mark.parametrize("text", ["NaN", "sNaN", "Infinity", "-Infinity"])
def test_one_that_is_not_finite_is_invalid(text):
    with pytest.raises(Invalid, match="not finite"):
        dump({"prices": [Decimal(text)]})


def test_digits_last_at_any_depth():
    text = b"[" * 998 + b"19.90" + b"]" * 998
    assert dump(parse(text, decimals=True)) == text


def test_an_argument_whose_digits_a_float_would_lose_is_refused(cluster):
    good = {"price": Decimal("19.90"), "count": Decimal(10**30)}
    cluster.client.launch(ECHO, "good", [("a", "depot-0", [good])])
    assert [each.result for each in cluster.client.results("good")] == [{"price": 19.9, "count": 10**30}]
    with pytest.raises(Invalid, match="as the float"):
        cluster.client.launch(ECHO, "bad", [("a", "depot-0", [{"prices": [LONG]}])])
