"""The throwaway cluster: its faults are real, its failures can be read, and it leaves nothing."""

import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from support import ROOT, command

from waypoint.client import Error, Incomplete, Invalid, LaunchFailed, Limits, Program, Unavailable
from waypoint.testing import Cluster, NoBinary, binary

TOUR = Program.from_source("""
from waypoint import here, rebind, travel

def main(*stops):
    for stop in stops:
        travel(stop)
        rebind("inventory").add("visits", 1)
    return here()
""")
TRY = Program.from_source("""
from waypoint import go

def main(place):
    verdict = go(place)
    return "arrived" if verdict else verdict.reason
""")


def test_a_program_of_several_files_runs_and_prints(cluster, tmp_path, capsys):
    (tmp_path / "top.py").write_text("import middle\ndef main():\n    print(middle.X)\n")
    (tmp_path / "middle.py").write_text("from bottom import Y\nX = Y + 1\n")
    (tmp_path / "bottom.py").write_text("import math\nY = math.isqrt(9)\n")
    (tmp_path / "secrets.py").write_text("PASSWORD = 1")
    assert cluster.run(tmp_path / "top.py") is None
    assert capsys.readouterr().out == "4\n"
    assert "secrets.py" not in Program.from_file(tmp_path / "top.py").files


def test_an_example_runs(cluster, capsys):
    cluster.run(ROOT / "examples/supervisor.py")
    assert "depot-3 counted aisles [1, 2, 3]" in capsys.readouterr().out


def test_a_failure_shows_the_line_the_path_and_the_variables(cluster):
    source = "from waypoint import travel\ndef main(row):\n    travel('depot-2')\n    row['qty']\n"
    with pytest.raises(LaunchFailed) as failed:
        cluster.run(Program.from_source(source), {"sku": 7})
    text = str(failed.value)
    assert text.startswith("the agent failed at depot-2 with KeyError: 'qty'")
    assert "row['qty']" in text and "depot-0 -> depot-2" in text and "row = {'sku': 7}" in text


def test_a_full_inspection_cuts_no_variable_short(cluster):
    run = cluster.start(Program.from_source("def main():\n    rows = list(range(999))\n    1 / 0\n"))
    assert run.outcome().error.state["frames"][0]["variables"]["rows"].endswith("...")
    state = cluster.client.inspect(run.batch, run.id, full=True)["outcome"]["state"]
    assert state["frames"][0]["variables"]["rows"] == repr(list(range(999)))


def test_a_failure_for_size_says_what_holds_the_bytes(cluster):
    source = (
        "import waypoint as w\ndef main():\n    hoard = bytes(1 << 25)\n    w.travel('depot-1')"
    )
    with pytest.raises(LaunchFailed, match=r"too_large(.|\n)*in hoard, of main"):
        cluster.run(Program.from_source(source))


def test_a_child_that_nobody_joins_still_fails_the_run(cluster):
    source = "from waypoint import spawn\ndef main():\n    spawn(lambda: 1 / 0)\n    return 1\n"
    run = cluster.start(Program.from_source(source))
    assert run.outcome().result == 1
    with pytest.raises(LaunchFailed, match="a child failed at depot-0 with ZeroDivisionError"):
        run.result()


def test_a_budget_applies(cluster):
    with pytest.raises(LaunchFailed, match="BudgetExceeded"):
        cluster.run(Program.from_source("main = lambda: sum(range(99999))"), limits=Limits(fuel=99))


@pytest.mark.parametrize(
    "source, words",
    [("import os\nos.listdir()\n", "`os.listdir`"), ("def main(:\n", "agent.py:1"), ("", "has no `main`")],
)
def test_a_program_that_cannot_start_says_why(cluster, source, words):
    with pytest.raises(Invalid, match=words):
        cluster.run(Program.from_source(source))


def test_a_full_place_refuses_until_it_has_room(cluster):
    with cluster.make_full("depot-1"):
        waiting = cluster.start(TOUR, "depot-1")
        assert cluster.run(TRY, "depot-1") == "full"
        assert cluster.run(TRY, "depot-2") == "arrived"
    assert waiting.result() == "depot-1"
    assert cluster.run(TRY, "depot-1") == "arrived"


@pytest.mark.parametrize("lost", ["depot-1", "depot-2", "depot-3"])
def test_an_unreachable_place_holds_up_only_those_who_go_there(cluster, lost):
    others = [place for place in cluster.places if place != lost]
    cluster.run(TOUR, lost)
    with cluster.make_unreachable(lost):
        waiting = cluster.start(TOUR, *others, lost)
        for _ in range(20):
            assert cluster.run(TOUR, *others) == others[-1]
        with pytest.raises(TimeoutError, match="has not ended") as timeout:
            waiting.outcome(timeout=1)
        assert f"main at {others[-1]}: in doubt towards {lost}" in str(timeout.value)
        assert "line 6: travel(stop)" in str(timeout.value)
        with pytest.raises(Incomplete, match=lost):
            cluster.client.inspect(waiting.batch, waiting.id)
        with pytest.raises(Incomplete, match=lost) as incomplete:
            cluster.client.stuck(older_than=0)
        stuck = incomplete.value.answer
        assert stuck["unreachable"] == [lost]
        assert stuck["groups"][0]["wait"]["towards"] == lost
        places = cluster.client.status()["places"]
        assert [place["name"] for place in places if place["leader"]] == others
        assert sum(place["in_doubt"] or 0 for place in places) == 1
    assert waiting.result() == lost
    assert cluster.client.table(lost, "inventory").get("visits") == 2


def test_all_but_one_place_can_be_unreachable(cluster):
    for place in cluster.places[1:]:
        cluster.make_unreachable(place)
    assert cluster.run(TOUR, "depot-0") == "depot-0"


@pytest.mark.waypoint(places=2)
def test_a_launch_can_be_cancelled_while_every_other_place_is_unreachable(cluster):
    source = "from waypoint import sleep\ndef main(): sleep(3600)"
    with cluster.make_unreachable("depot-1"):
        cluster.client.launch(Program.from_source(source), "b", [("a", "depot-0", [])])
        cluster.client.cancel("b", "a")
    assert [outcome.error.type for outcome in cluster.client.results("b")] == ["Cancelled"]


@pytest.mark.waypoint(timeout=2)
def test_without_the_first_place_a_launch_fails_the_test_and_does_not_hang(cluster):
    cluster.make_unreachable("depot-0")
    cluster.client.table("depot-1", "inventory").put("a", 1)
    with pytest.raises(Unavailable, match="depot-0"):
        cluster.run(TOUR, place="depot-1")


@pytest.mark.waypoint(nodes=3)
def test_a_replicated_cluster_cannot_lose_one_place_alone(cluster):
    with pytest.raises(Error, match="places share nodes"):
        cluster.make_unreachable("depot-1")


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def test_closing_leaves_nothing():
    with Cluster(places=2) as cluster:
        pids = [node._process.pid for node in cluster.nodes]
        cluster.nodes[1].freeze()
    assert not cluster.directory.parent.exists()
    for pid in pids:
        with pytest.raises(ProcessLookupError):
            os.kill(pid, 0)


def test_closing_stops_a_node_that_a_command_started():
    with Cluster(places=1, nodes=3) as cluster:
        command(cluster, "node", "add")
        cluster.client.places()
        port = int(cluster.client._nodes.map_cache.nodes[3].address.split(":")[1])
        assert is_listening(port)
    assert not is_listening(port) and not cluster.directory.parent.exists()


HANGING_TEST = """
import time

def test_for_ever(cluster):
    cluster.nodes[1].freeze()
    ports = [node.address.split(":")[1] for node in cluster.client._nodes.map_cache.nodes]
    print("\\nstarted", cluster.directory.parent, *ports, flush=True)
    time.sleep(600)
"""


def test_a_killed_pytest_leaves_nothing(tmp_path):
    (tmp_path / "test_hang.py").write_text(HANGING_TEST)
    line = [sys.executable, "-m", "pytest", "-s", tmp_path]
    with subprocess.Popen(line, stdout=subprocess.PIPE, text=True, process_group=0) as child:
        _, directory, *ports = next(it for it in child.stdout if it.startswith("started")).split()
        os.killpg(child.pid, signal.SIGKILL)
    # It goes only after the last node has.
    give_up_at = time.monotonic() + 60
    while Path(directory).exists():
        assert time.monotonic() < give_up_at
        time.sleep(0.05)
    assert not any(is_listening(int(port)) for port in ports)


def test_pytest_shows_none_of_the_packages_own_frames(tmp_path):
    test = "def test_it(cluster):\n    cluster.client.table('depot-1', 'stock').get('a')\n"
    (tmp_path / "test_it.py").write_text(test)
    done = subprocess.run([sys.executable, "-m", "pytest", tmp_path], capture_output=True)
    assert b"no table `stock`" in done.stdout and b"waypoint/client" not in done.stdout


def test_the_package_brings_a_binary_that_runs_a_night_anywhere(monkeypatch, tmp_path):
    monkeypatch.delenv("WAYPOINT_BINARY", raising=False)
    monkeypatch.setenv("PATH", "")
    command = [binary.find_binary(), "night", "--agents", "20"]
    done = subprocess.run(command, cwd=tmp_path, env={}, capture_output=True)
    assert b"Every answer is right" in done.stdout, done.stderr


def test_a_missing_binary_says_how_to_get_it(monkeypatch):
    monkeypatch.setenv("WAYPOINT_BINARY", "/no/such/file")
    with pytest.raises(NoBinary, match="WAYPOINT_BINARY is /no/such/file"):
        Cluster()
    monkeypatch.delenv("WAYPOINT_BINARY")
    monkeypatch.setenv("PATH", "")
    monkeypatch.setattr(binary, "DISTRIBUTION", "not-installed")
    with pytest.raises(NoBinary, match="cargo build --release"):
        Cluster()


@pytest.mark.waypoint(places=2, timeout=120)
@pytest.mark.parametrize("status", [201, 503])
def test_skipping_time_waits_for_a_call_unless_its_service_is_in_trouble(cluster, status):
    def answer_slowly(request):
        time.sleep(1)
        return status, {}

    cluster.service("ledger", answer_slowly, idempotent=status == 503)
    source = """
from waypoint import rebind, sleep
def main():
    rebind("ledger").post("/invoices")
    sleep(3600)
    return "rested"
"""
    run = cluster.start(Program.from_source(source))
    if status == 503:
        cluster.skip_time(1)
        status = 201
        while "timer" not in (it["wait"]["cause"] for it in cluster.client.stuck(0)["groups"]):
            time.sleep(0.05)
    cluster.skip_time(3601)
    assert run.result() == "rested"
