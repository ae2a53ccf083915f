"""Holding and retrying, and skipping time."""

import pytest
from waypoint.client import LaunchFailed, NotHeld, Program, RetryRefused
from waypoint.testing import Cluster

SOURCE = """
from waypoint import rebind, sleep, travel

def main(undoes=False, loops=False):
    rebind("inventory").add("left", 1)
    travel("depot-1")
    for _ in range(loops):
        sleep(0)
    try:
        return 2 * rebind("inventory").get("price")
    finally:
        if undoes:
            travel("depot-0")
            rebind("inventory").add("left", -1)
"""
PRICER = Program.from_source(SOURCE)

WAITER = Program.from_source("""
from waypoint import now, receive, sleep, travel

def main():
    began = now()
    travel("depot-1")
    try:
        receive(timeout=8 * 3600)
    except TimeoutError:
        sleep(3600)
    return (now() - began) // 3600
""")


def test_a_held_run_goes_on_once_its_row_is_mended(cluster: Cluster) -> None:
    run = cluster.start(PRICER, on_failure="hold")
    assert run.outcome().status == "held"
    with pytest.raises(LaunchFailed, match="TypeError"):
        run.result()
    cluster.client.table("depot-1", "inventory").put("price", 4)
    run.retry()
    assert run.result() == 8
    assert cluster.client.table("depot-0", "inventory").get("left") == 1
    with pytest.raises(NotHeld):
        run.retry()


def test_an_exception_that_has_crossed_a_wait_is_final(cluster: Cluster) -> None:
    cluster.client.launch(PRICER, "b", [("a", "depot-0", [True])], on_failure="hold")
    [outcome] = cluster.client.results("b", expect=1)
    assert outcome.status == "failed"
    assert cluster.client.table("depot-0", "inventory").get("left") == 0
    with pytest.raises(LaunchFailed, match="TypeError"):
        outcome.check()


def test_a_batch_is_retried_apart_from_what_cannot_take_the_new_code(cluster: Cluster) -> None:
    client = cluster.client
    launches = [(f"a{number}", "depot-0", [False, number == 0]) for number in range(5)]
    client.launch(PRICER, "b", launches, on_failure="hold")
    assert [outcome.status for outcome in client.results("b", expect=5)] == ["held"] * 5
    assert list(client.results("b", status="done")) == []
    [group] = client.failures("b")["groups"]
    assert (group["type"], group["line"], group["held"]) == ("TypeError", 10, 5)
    assert [batch["held"] for batch in client.batches()] == [5]
    client.table("depot-1", "inventory").put("price", 4)
    new = Program.from_source(SOURCE.replace("sleep(0)", "pass"))
    assert list(client.retry("b", code=new, dry_run=True).refusals) == ["a0"]
    with pytest.raises(RetryRefused, match="a0: .*in `main`") as refused:
        client.retry("b", code=new)
    assert refused.value.result.retried == 4
    assert [outcome.result for outcome in client.results("b", status="done")] == [8] * 4


@pytest.mark.parametrize("nodes", [None, 3])
def test_skipped_time_ends_only_the_waits_that_are_due(nodes: int | None) -> None:
    with Cluster(places=2, nodes=nodes) as cluster:
        run = cluster.start(WAITER)
        cluster.skip_time(7 * 3600)
        assert run.inspect()["agents"][0]["wait"]["cause"] == "message"
        cluster.skip_time(3600)
        cluster.skip_time(3600)
        assert run.result() == 9


def test_a_held_run_goes_on_with_corrected_code_and_its_childrens_results(cluster: Cluster) -> None:
    source = """
from waypoint import sleep, spawn

class Count:
    def __init__(self, n): self.n = n

def main():
    children = [spawn(Count, n) for n in (1, 2, 3)]
    for child in children: child.join()
    return [child.join().typo for child in children]
"""
    run = cluster.start(Program.from_source(source), on_failure="hold")
    assert run.outcome().status == "held"
    with pytest.raises(RetryRefused, match="in `main`"):
        run.retry(Program.from_source("def main(): pass"))
    run.retry(Program.from_source("import json" + source.replace("typo", "n")))
    assert run.result() == [1, 2, 3]


def test_code_that_has_run_is_edited_freely_only_with_keep_values(cluster: Cluster) -> None:
    source = "from waypoint import sleep\ndef main():\n    n = 5\n    sleep(0)\n    return n / 0"
    run = cluster.start(Program.from_source(source), on_failure="hold")
    assert run.outcome().status == "held"
    new = Program.from_source(source.replace("5", "6").replace("/ 0", "* 2"))
    with pytest.raises(RetryRefused, match="line 3 of the new .* may have run"):
        run.retry(new)
    run.retry(new, keep_values=True)
    assert run.result() == 10
