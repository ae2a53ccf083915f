"""Whole tables, named places, and programs that are built once."""

import subprocess
import sys
from collections.abc import Iterator

import pytest
from waypoint.client import Invalid, Problem, Program, bulk
from waypoint.testing import Cluster


@pytest.mark.waypoint(places=["Leeds", "São Paulo, 2"])
def test_rows_pass_in_rounds_and_through_files(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(bulk, "ROUND_BYTES", 10_000)
    monkeypatch.setattr(bulk, "IN_MEMORY_BYTES_MAX", 1000)
    client = cluster.client

    def rows() -> Iterator[tuple[str, str, object]]:
        value: dict[str, float] = {}
        for number in range(3000):
            value["n"] = number
            yield cluster.places[number % 2], f"{number % 1000:03}", value
        yield "Leeds", "bad", {"n": float("nan")}

    with pytest.raises(Invalid, match="row 3001"):
        client.load("inventory", rows())
    assert sorted(row.value["n"] for row in client.dump("inventory")) == list(range(2000, 3000))
    assert next(client.dump("inventory", "Leeds")) == ("Leeds", "000", {"n": 2000})
    assert client.tables() == {"inventory": 1000, "manifests": 0}
    with pytest.raises(Problem, match="has 1000 rows"):
        client.drop_table("inventory")
    client.drop_table("inventory", force=True)
    assert client.tables() == {"manifests": 0}


@pytest.mark.waypoint(places=["Leeds"])
def test_a_changed_program_is_built_again(cluster: Cluster) -> None:
    for number in [1, 2, 1]:
        assert cluster.run(Program.from_source(f"def main(): return {number}")) == number


@pytest.mark.waypoint(places=["Leeds"])
def test_tiny_rows_and_values_that_look_like_rows_pass_whole(cluster: Cluster) -> None:
    client = cluster.client
    assert client.load("inventory", [("Leeds", "", 0)] * 40_000) == 40_000
    values: list[object] = [0, [["a", 1], ["b", 2]], ["],[", "x"], {"a": '],["'}]
    for value in values:
        rows = [("Leeds", f"{number:04}", value if number > 999 else 0) for number in range(3000)]
        client.load("manifests", rows)
        assert list(client.dump("manifests")) == rows


FORKING = """
import os, sys
from waypoint.client import Client, bulk
bulk.IN_MEMORY_BYTES_MAX = 1000
for number, row in enumerate(Client().dump("inventory")):
    assert int(row.key) == number
    if number % 10_000 == 0:
        os.waitpid(os.fork() or sys.exit(0), 0)
print(number + 1)
"""


@pytest.mark.waypoint(places=["Leeds"], timeout=120)
def test_a_forked_child_that_exits_leaves_a_dump_whole(cluster: Cluster) -> None:
    rows = [("Leeds", f"{number:05}", 100 * "x") for number in range(40_000)]
    cluster.client.load("inventory", rows)
    assert subprocess.check_output([sys.executable, "-c", FORKING]) == b"40000\n"
