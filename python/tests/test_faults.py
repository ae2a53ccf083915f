"""The client while things fail: each write applies once, and each result comes once."""

import itertools
import json
import logging
import os
import random
import resource
import select
import shutil
import socket
import socketserver
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import pytest
from support import command

from waypoint.client import (
    Client, Conflict, Launch, LeaseExpired, PlaceLost, Program, StaleCursor, Unavailable, launches, results, route,
)  # fmt: skip
from waypoint.client.directory import checksum
from waypoint.client.nodes import Request

VISIT = Program.from_source("""
from waypoint import rebind, travel

def main(id, place, copy):
    travel(place)
    rebind("manifests").add(id, 1)
    return copy
""")


def visits(ids, places):
    """Each id comes three times, once at once and once a little later. Only the first may count."""
    for number in ids:
        for earlier, copy in [(number, "first"), (number, "second"), (number // 2, "third")]:
            place = places[earlier % len(places)]
            yield Launch(str(earlier), places[0], [str(earlier), place, copy])


def launch_visits(client, stream, on_acknowledged=None):
    """Returns the number of ids. The second and third copy of each must be refused."""
    stream, read = itertools.tee(stream)
    with pytest.raises(Conflict) as raised:
        client.launch(VISIT, "b", stream, on_acknowledged=on_acknowledged)
    rivals = Counter(launch.id for launch in read if launch.args[2] != "first")
    assert Counter(raised.value.ids) == rivals
    return rivals.total() // 2


def check_visits(client, outcomes, count):
    once_each = Counter(map(str, range(count)))
    assert Counter(outcome.id for outcome in outcomes) == once_each
    assert {outcome.check() for outcome in outcomes} == {"first"}
    assert sorted(row[1:] for row in client.dump("manifests")) == sorted(once_each.items())


@pytest.fixture
def failed_attempts(monkeypatch):
    """The codes that the client has ridden out, so that a test can show that its faults told."""
    seen, suffer = Counter(), route.Route.suffer

    def counting(self, problem):
        seen[problem.code] += 1
        suffer(self, problem)

    monkeypatch.setattr(route.Route, "suffer", counting)
    return seen


def break_each_node(cluster):
    for node in cluster.nodes:
        node.kill()
        time.sleep(0.5)
        node.start()
        command(cluster, "status", "--wait-healthy")
        node.freeze()
        time.sleep(4)
        node.thaw()
        command(cluster, "status", "--wait-healthy")


@pytest.mark.waypoint(nodes=3, places=6, timeout=120)
def test_writes_and_launches_apply_once_while_nodes_are_killed_and_frozen(cluster, failed_attempts):
    client, over = cluster.client, threading.Event()

    def until_over():
        return itertools.takewhile(lambda _: not over.wait(0.005), itertools.count())

    def add(place):
        return [client.table(place, "inventory").add("sum", 1) for _ in until_over()]

    acknowledged = []
    with ThreadPoolExecutor(16) as threads:
        adders = [(place, threads.submit(add, place)) for place in cluster.places * 2]
        stream = visits(until_over(), cluster.places)
        launching = threads.submit(launch_visits, client, stream, acknowledged.append)
        try:
            break_each_node(cluster)
        finally:
            over.set()
    for place in cluster.places:
        sums = sorted(each for at, adder in adders if at == place for each in adder.result())
        assert sums == list(range(1, client.table(place, "inventory").get("sum") + 1))
    assert len(acknowledged) == launching.result()
    check_visits(client, list(client.results("b")), launching.result())
    assert failed_attempts["silent"] >= 2 * len(cluster.nodes)


@pytest.mark.waypoint(nodes=3, places=6, timeout=120)
def test_results_come_once_while_nodes_are_killed_and_frozen(cluster, failed_attempts):
    source = "from waypoint import sleep\ndef main(seconds):\n    sleep(seconds)\n"
    sleepers = [(str(n), cluster.places[n % 6], [n / 100]) for n in range(2000)]
    cluster.client.launch(Program.from_source(source), "b", sleepers)
    with ThreadPoolExecutor(4) as threads:
        readers = [threads.submit(list, Client().results("b", timeout=300)) for _ in range(4)]
        break_each_node(cluster)
    for reader in readers:
        assert sorted(int(outcome.id) for outcome in reader.result()) == list(range(2000))
    assert failed_attempts["silent"] >= len(readers)


@pytest.mark.waypoint(nodes=5, places=5, timeout=120)
def test_a_home_that_is_down_holds_up_only_its_own_launches(cluster, failed_attempts):
    client, acknowledged, outcomes = cluster.client, [], []
    command(cluster, "status", "--wait-healthy")
    # Two places of the five have replicas on both, and so two launches in five must wait.
    down = cluster.nodes[:2]
    for node in down:
        node.kill()
    with ThreadPoolExecutor(1) as threads:
        stream = visits(range(1000), ["depot-2"])
        launching = threads.submit(launch_visits, client, stream, acknowledged.append)
        while len(set(acknowledged)) < 500 and not launching.done():
            time.sleep(0.05)
        results = client.results("b")
        outcomes += itertools.islice(results, 500)
        while not failed_attempts["unavailable"] and not launching.done():
            time.sleep(0.05)
        assert not launching.done()
        for node in down:
            node.start()
    assert launching.result() == len(acknowledged)
    outcomes += results
    assert len({outcome.id for outcome in outcomes}) == len(outcomes)
    check_visits(client, list(client.results("b")), 1000)


@contextmanager
def client_that_loses_answers(cluster, directory):
    """Its requests all arrive, but each connection is cut after a few of its answers' bytes."""
    description = json.loads((cluster.directory / "cluster.json").read_text())
    nodes, chance = description["map"]["nodes"], random.Random(1)
    ports = [int(node["http_address"].split(":")[1]) for node in nodes]

    class Relay(socketserver.BaseRequestHandler):
        def handle(self):
            allowance = int(2 ** chance.uniform(4, 18))
            node = socket.create_connection(("127.0.0.1", chance.choice(ports)))
            with node, suppress(OSError):
                while allowance > 0:
                    source = select.select([node, self.request], [], [])[0][0]
                    if not (data := source.recv(1 << 16)):
                        return
                    if source is node:
                        self.request.sendall(data[:allowance])
                        allowance -= len(data)
                    else:
                        node.sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as relay:
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        for node in nodes:
            node["http_address"] = f"127.0.0.1:{relay.server_address[1]}"
        # Or the client would learn the nodes' own addresses.
        description["map"]["version"] = 1 << 60
        description["checksum"] = checksum(description)
        (directory / "cluster.json").write_text(json.dumps(description))
        shutil.copytree(cluster.directory / "credentials", directory / "credentials")
        relay.daemon_threads = True
        try:
            yield Client(directory, timeout=120)
        finally:
            relay.shutdown()


@pytest.mark.waypoint(nodes=3, places=6)
def test_a_request_whose_answer_is_lost_applies_once(cluster, tmp_path, failed_attempts):
    with client_that_loses_answers(cluster, tmp_path) as client:
        table = client.table("depot-1", "inventory")
        for expected in range(1, 101):
            assert table.add("sum", 1) == expected
            client.close()
        assert failed_attempts["silent"] > 10
        launch_visits(client, visits(range(3000), cluster.places))
        check_visits(cluster.client, list(client.results("b")), 3000)


def test_a_stream_of_launches_outlasts_restarts_of_every_node(cluster, monkeypatch):
    acknowledged = threading.Semaphore(0)

    def with_restarts():
        for launch in visits(range(3), cluster.places):
            yield launch
            assert acknowledged.acquire(timeout=60)
            for place in cluster.places:
                cluster.make_unreachable(place)
            for place in cluster.places:
                cluster.make_reachable(place)

    def note_conflict(record):
        if record.msg.startswith("conflict"):
            acknowledged.release()
        return True

    monkeypatch.setattr(logging.getLogger("waypoint"), "filters", [note_conflict])
    launch_visits(cluster.client, with_restarts(), lambda id: acknowledged.release())
    check_visits(cluster.client, list(cluster.client.results("b")), 3)


@pytest.mark.waypoint(nodes=3, places=1, timeout=120)
def test_a_node_that_has_lost_the_program_is_given_it_again(cluster, failed_attempts):
    def after_a_restart():
        # A restart alone is not enough: the upload may have reached the disk.
        for node in cluster.nodes:
            command(cluster, "status", "--wait-healthy")
            node.kill()
            shutil.rmtree(cluster.directory / node.name)
            node.start()
        command(cluster, "status", "--wait-healthy")
        # Otherwise the client might avoid the node that it believes to have the program.
        cluster.client._nodes.close()  # Its idle connections are to the killed processes.
        cluster.client._nodes._suspects.clear()
        yield from visits(range(3), cluster.places)

    launch_visits(cluster.client, after_a_restart())
    check_visits(cluster.client, list(cluster.client.results("b")), 3)
    assert failed_attempts["unknown_program"]


@pytest.mark.waypoint(places=2, timeout=120)
def test_a_busy_cluster_slows_the_input_down(cluster, failed_attempts, monkeypatch):
    monkeypatch.setattr(launches, "WINDOW_MAX", 4096)
    cluster.make_full("depot-1")
    numbers = itertools.takewhile(lambda _: failed_attempts["busy"] < 20, itertools.count())
    stream = (Launch(str(number), "depot-1") for number in numbers)
    with ThreadPoolExecutor(1) as threads:
        launching = threads.submit(
            cluster.client.launch, Program.from_source("def main(): pass"), "b", stream
        )
        while failed_attempts["busy"] < 20 and not launching.done():
            time.sleep(0.05)
        cluster.make_room("depot-1")
    ids = sorted(int(outcome.id) for outcome in cluster.client.results("b"))
    assert ids == list(range(launching.result()))


@pytest.mark.waypoint(nodes=3, timeout=120)
def test_the_client_follows_the_map(cluster):
    client = cluster.client
    command(cluster, "place", "add", "annex")
    launch_visits(client, visits(range(50), ["annex"]))
    outcomes = list(client.results("b"))
    check_visits(client, outcomes, 50)
    command(cluster, "place", "retire", "depot-1")
    assert client.places() == ["depot-0", "depot-2", "depot-3", "annex"]
    check_visits(client, list(client.results("b")), 50)


@pytest.mark.waypoint(nodes=3, timeout=120)
def test_one_lost_place_hides_no_result(cluster):
    launch_visits(cluster.client, visits(range(50), ["depot-0"]))
    assert len(list(cluster.client.results("b"))) == 50
    command(cluster, "place", "declare-lost", "depot-1", "--force")
    assert len({outcome.id for outcome in cluster.client.results("b")}) == 50


def add_a_silent_launcher(anywhere, id):
    """Its first launch had the id "0", and a reader has given it up."""
    report = {"launcher": {"id": id, "name": "0"}, "beat": 1, "state": "sending"}
    for path, body in ("launchers", report), ("settle", {"silent": [{"id": id, "beat": 1}]}):
        anywhere.call(Request("POST", f"/v1/batches/b/{path}", json.dumps(body).encode()))


@pytest.mark.waypoint(places=7, timeout=120)
def test_two_lost_homes_are_reported_after_the_results_that_survive(cluster):
    source = "def main(number): pass"
    stream = [Launch(str(number), "depot-0", [number]) for number in range(50)]
    cluster.client.launch(Program.from_source(source), "b", stream)
    assert len(list(cluster.client.results("b"))) == 50
    # Neither shares its node with the metadata group.
    for place in ["depot-1", "depot-3"]:
        cluster.make_unreachable(place)
    for place in ["depot-1", "depot-3"]:
        command(cluster, "place", "declare-lost", place, "--force")
    survivors = []
    with pytest.raises(PlaceLost, match="depot-1"):
        for outcome in cluster.client.results("b"):
            survivors.append(outcome.id)
    assert len(survivors) == len(set(survivors)) == 50

    # That report says that nothing else is missing, so a silent launcher must come before it.
    anywhere = route.Route(cluster.client._nodes)
    add_a_silent_launcher(anywhere, "paused")
    with pytest.raises(LeaseExpired):
        list(cluster.client.results("b"))
    line = [cluster.binary, "--cluster", cluster.directory, "results", "b", "--wait"]
    assert b"not every launcher" in subprocess.run(line, capture_output=True).stderr
    request = Request("GET", "/v1/batches/b/results?wait=true")
    _, lines = anywhere.call_somewhere(request, lambda it: list(filter(None, it.lines())))
    assert lines[-1]["error"]["code"] == "lease_expired"


@pytest.mark.waypoint(timeout=120)
def test_a_repeat_overtakes_a_dead_launcher_although_some_of_its_ids_are_refused(cluster, tmp_path):
    path = tmp_path / "program.py"
    path.write_text("def main(): pass")
    program = Program.from_source(path.read_text())
    stream = [Launch(str(number), "depot-2", []) for number in range(60)]
    cluster.client.launch(program, "b", stream[10:])
    # It is the only registrar and has a single replica, so its loss leaves the batch in doubt.
    command(cluster, "place", "declare-lost", "depot-0", "--force")
    anywhere = route.Route(cluster.client._nodes)

    add_a_silent_launcher(anywhere, "first")
    acknowledged = []
    with pytest.raises(PlaceLost, match="10 launches were refused"):
        cluster.client.launch(program, "b", stream, on_acknowledged=acknowledged.append)
    assert len(acknowledged) == 50
    with pytest.raises(PlaceLost):
        list(cluster.client.results("b"))

    add_a_silent_launcher(anywhere, "second")
    line = [cluster.binary, "--cluster", cluster.directory, "launch", path, "--batch", "b"]
    text = "".join(json.dumps(launch._asdict()) + "\n" for launch in stream)
    repeat = subprocess.run(line, input=text, text=True, capture_output=True)
    assert repeat.returncode == 1 and "10 launches were refused" in repeat.stderr
    with pytest.raises(PlaceLost):
        list(cluster.client.results("b"))


@pytest.mark.waypoint(timeout=120)
def test_a_refusal_is_logged_before_the_input_ends(cluster, caplog):
    program = Program.from_source("def main(): pass")
    cluster.client.launch(program, "b", [Launch("old", "depot-2", [])])
    command(cluster, "place", "declare-lost", "depot-0", "--force")

    def waits_for_an_answer():
        yield from (Launch(f"new-{number}", "depot-2", []) for number in range(20))
        deadline = time.monotonic() + 60
        while not all(f" new-{number}," in caplog.text for number in range(20)):
            if time.monotonic() > deadline:
                pytest.fail("nothing tells of the refusal")
            time.sleep(0.05)

    with pytest.raises(PlaceLost, match="20 launches were refused"):
        cluster.client.launch(program, "b", waits_for_an_answer())


def test_a_timeout_says_what_was_awaited(cluster, caplog):
    cluster.make_unreachable("depot-0")
    client = Client(timeout=3)
    with caplog.at_level(logging.WARNING, "waypoint"), pytest.raises(Unavailable, match="depot-0"):
        client.table("depot-0", "inventory").put("a", 1)
    assert "waiting for depot-0" in caplog.text
    with pytest.raises(Unavailable, match="depot-0"):
        list(client.results("b"))


@pytest.mark.waypoint(nodes=3, timeout=120)
def test_a_reader_gives_each_launch_one_outcome_when_its_home_is_lost_meanwhile(cluster):
    source = "from waypoint import sleep\ndef main(number): sleep(number % 2 * 3600)"
    stream = [Launch(str(number), "depot-1", [number]) for number in range(40)]
    cluster.client.launch(Program.from_source(source), "b", stream)
    outcomes = cluster.client.results("b")
    ids = [outcome.id for outcome in itertools.islice(outcomes, 20)]
    command(cluster, "place", "declare-lost", "depot-1", "--force")
    ids.extend(outcome.id for outcome in outcomes)
    assert len(ids) == len(set(ids)) == 40


@pytest.mark.waypoint(places=1, nodes=1)
def test_strangers_at_both_ports_leave_a_node_some_files(cluster):
    pid, limit = cluster.nodes[0]._process.pid, 256
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limit))
    [node] = json.loads((cluster.directory / "cluster.json").read_text())["map"]["nodes"]
    with ExitStack() as strangers:
        for address in [node["http_address"], node["peer_address"]] * limit:
            host, _, port = address.rpartition(":")
            stranger = strangers.enter_context(socket.socket())
            stranger.setblocking(False)
            stranger.connect_ex((host, int(port)))
        for _ in range(20):
            time.sleep(0.05)
            assert len(os.listdir(f"/proc/{pid}/fd")) < limit - 8
        cluster.client.table("depot-0", "inventory").put("k", 1)


def test_a_reader_is_told_if_a_home_has_other_outcomes_than_it_has_read(cluster):
    cluster.client.launch(Program.from_source("def main(): pass"), "b", [Launch("a", "depot-0", [])])
    reader = results.Reader(cluster.client._nodes, "b", wait=True, deadline=None)
    # The reader has had another outcome from this position, as it could before an accepted loss.
    other = {"id": "other", "status": "done", "result": None, "output": [], "failures": []}
    page = {"home": "depot-0", "from": 0, "era": 0, "finished": False}
    list(reader._deliver({**page, "outcomes": [{**other, "dead_letters": 0}]}))
    with pytest.raises(StaleCursor):
        list(reader.read())
