"""Cancelling runs an agent's handlers, and killing does not."""

import time

import pytest
from support import command
from waypoint.client import Program

RESERVING = """
from waypoint import here, places, rebind, sleep, travel

stock = rebind("inventory")

def main(key, pause):
    home = here()
    stock.put(key, "reserved")
    try:
        travel(places()[-1])
        sleep(3600)
    finally:
        travel(home)
        stock.put(key, "unwinding")
        try:
            sleep(pause)
        finally:
            stock.put(key, "released")
"""


def launch_reserving(cluster, id, pause):
    cluster.client.launch(Program.from_source(RESERVING), "b", [(id, "depot-0", [id, pause])])
    wait_for_row(cluster, id, "reserved")


def wait_for_row(cluster, key, value):
    table, deadline = cluster.client.table("depot-0", "inventory"), time.monotonic() + 60
    while table.get(key) != value:
        assert time.monotonic() < deadline, f"{key} is {table.get(key)}, not {value}"
        time.sleep(0.02)


@pytest.mark.parametrize("id", ["a", None])
@pytest.mark.parametrize(("kill", "row"), [(False, "released"), (True, "reserved")])
def test_only_a_cancel_runs_finally_blocks(cluster, id, kill, row):
    launch_reserving(cluster, "a", 0.1)
    cluster.client.cancel("b", id, kill=kill)
    assert [outcome.error.type for outcome in cluster.client.results("b")] == ["Cancelled"]
    assert cluster.client.table("depot-0", "inventory").get("a") == row


@pytest.mark.parametrize("target", [["b", "a"], ["b"]])
def test_the_command_kills_an_agent_that_is_unwinding(cluster, target):
    launch_reserving(cluster, "a", 3600)
    command(cluster, "cancel", *target)
    wait_for_row(cluster, "a", "unwinding")
    command(cluster, "cancel", *target, "--kill")
    assert [outcome.error.type for outcome in cluster.client.results("b")] == ["Cancelled"]
    assert cluster.client.table("depot-0", "inventory").get("a") == "unwinding"
