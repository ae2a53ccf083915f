"""A try that a client has given up arrives all the same, after what was confirmed since."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from relay import Relay, api
from waypoint.client import NoSuchBatch, NoSuchLaunch, NoSuchPlace, Program, Unavailable

pytestmark = pytest.mark.waypoint(nodes=1, timeout=120)
either_client = pytest.mark.parametrize("is_python", [True, False], ids=["python", "command"])
JOB = Program.from_source("def main(): return 1")


@pytest.fixture
def relay(cluster, tmp_path):
    with Relay(cluster, tmp_path) as relay:
        yield relay
        relay.shutdown()


@either_client
@pytest.mark.parametrize("force", [True, False])
def test_a_late_drop_spares_the_table_that_was_made_since(cluster, relay, is_python, force):
    relay.hold("DELETE", "/tables/")
    if is_python:
        relay.client.drop_table("inventory", force=force)
    else:
        relay.command("table", "drop", "inventory", *force * ["--force"]).check_returncode()
    cluster.client.create_table("inventory")
    rows = cluster.client.load("inventory", force * [("depot-1", "bolts", 1)])
    relay.deliver()
    assert cluster.client.tables() == {"inventory": rows, "manifests": 0}


@either_client
@pytest.mark.parametrize("table", ["prices", "inventory"])
def test_a_late_creation_brings_no_dropped_table_back(cluster, relay, is_python, table):
    relay.hold("PUT", "/tables/")
    if is_python:
        relay.client.create_table(table)
    else:
        relay.command("table", "create", table).check_returncode()
    cluster.client.drop_table(table)
    relay.deliver()
    assert table not in cluster.client.tables()


@pytest.mark.waypoint(nodes=3, places=8, timeout=120)
def test_a_creation_beside_a_drop_leaves_the_table_everywhere_or_nowhere(cluster):
    with ThreadPoolExecutor(1) as threads:
        for number in range(100):
            name = f"t{number}"
            cluster.client.create_table(name)
            dropping = threads.submit(cluster.client.drop_table, name)
            time.sleep(number % 20 * 0.0003)
            cluster.client.create_table(name)
            dropping.result()
            paths = [f"/v1/places/{place}/tables/{name}" for place in cluster.places]
            assert {api(cluster, "GET", path)[0] for path in paths} in ({200}, {404})


@either_client
def test_a_late_close_spares_a_launcher_that_began_since(cluster, relay, is_python):
    with pytest.raises(NoSuchPlace):
        cluster.client.launch(JOB, "b", [("north", "depot-0"), ("bad", "nowhere")])
    relay.hold("POST", "/close")
    relay.client.close("b") if is_python else relay.command("close", "b").check_returncode()

    def south():
        yield "south-1", "depot-0"
        relay.deliver()
        yield "south-2", "depot-0"

    cluster.client.launch(JOB, "b", south())
    assert len(list(cluster.client.results("b"))) == 3


WATCHED = """
from waypoint import rebind, sleep, spawn
stock = rebind("inventory")
def watch():
    while not stock.get("counted"):
        sleep(0.05)
def main(has_child):
    if has_child:
        spawn(watch)
    sleep(0)
    return 10 * stock.get("price")
"""


@pytest.mark.parametrize("only", [[], ["refused"]])
def test_a_late_retry_resumes_no_launch_that_was_refused_or_held_since(cluster, relay, tmp_path, only):
    (fixed := tmp_path / "job.py").write_text(WATCHED)
    job = Program.from_file(fixed)

    def dry_run():
        return relay.command("retry", "b", "refused", "--code", fixed, "--dry-run")

    def hold(*launch):
        cluster.client.launch(job, "b", [launch], on_failure="hold")
        relay.command("results", "b", "--wait")

    hold("refused", "depot-0", [True])
    fixed.write_text(WATCHED.replace('"price"', '"price", 1'))
    relay.hold("POST", "/retry")
    assert "will stay held" in relay.command("retry", "b", *only, "--code", fixed).stderr
    cluster.client.load("inventory", [("depot-0", "counted", 1)])
    hold("later", "depot-1", [False])
    while dry_run().returncode:
        time.sleep(0.05)
    relay.deliver()
    assert json.loads(api(cluster, "POST", "/v1/batches/b/retry", b'{"dry_run": true}')[2])["retried"] == 2


def test_the_python_client_takes_a_refusal_for_final_only_if_every_try_was_answered(relay):
    for part, refusal, call in [
        ("/messages", NoSuchLaunch, lambda: relay.client.send("b", "a", 1)),
        ("/cancel", NoSuchLaunch, lambda: relay.client.cancel("b", "a")),
        ("/cancel", NoSuchBatch, lambda: relay.client.cancel("b", kill=True)),
    ]:
        with pytest.raises(refusal):
            call()
        relay.hold("POST", part)
        with pytest.raises(Unavailable, match="may yet take effect"):
            call()


def test_the_command_takes_a_refusal_for_final_only_if_every_try_was_answered(cluster, relay):
    cluster.client.load("inventory", [("depot-1", "bolts", 1)])
    for method, part, line in [
        ("POST", "/messages", "send b a 1"),
        ("POST", "/cancel", "cancel b"),
        ("DELETE", "/batches/", "forget b"),
        ("DELETE", "/tables/", "table drop inventory"),
        ("POST", "/retire", "place retire depot-1"),
        ("POST", "/lost", "place declare-lost depot-1"),
        ("POST", "/remove", "node remove n0"),
    ]:
        final = relay.command(*line.split())
        assert final.returncode and "may yet take effect" not in final.stderr, line
        relay.hold(method, part)
        in_doubt = relay.command(*line.split())
        assert in_doubt.returncode == 1 and "may yet take effect" in in_doubt.stderr, line


def test_a_refusal_outdates_any_edit_of_the_map_that_an_earlier_try_left_on_its_way(cluster):
    def version():
        return json.loads(api(cluster, "GET", "/v1/map?current=true")[2])["version"]

    cluster.client.load("inventory", [("depot-1", "bolts", 1)])
    for action in ["retire", "lost"]:
        before = version()
        assert api(cluster, "POST", f"/v1/places/depot-1/{action}", b"{}")[0] == 409
        assert version() > before
