"""The client, on a cluster in which nothing fails."""

import contextlib
import json
import random
import re
import shutil
import subprocess
import sys
import threading
import time
import zipfile

import pytest
from support import ROOT, command

from waypoint import client as api
from waypoint.client import Client, Launch, LeaseExpired, Operation, Program, errors, launchers, wire
from waypoint.client.nodes import Nodes, Request
from waypoint.client.route import Route
from waypoint.testing import Cluster

ECHO = Program.from_source("def main(*args):\n    return args\n")
WAIT = Program.from_source("from waypoint import receive\ndef main():\n    receive()\n")
AWKWARD = [{"z": 1, "a": 1.0}, 10**400, -0.0, 1e308, 5e-324, "é\n\u2028😀\0", None, [[], {}], True]


def nested(depth):
    return json.loads("[" * depth + '"]["' + "]" * depth)


def test_values_pass_exactly(cluster):
    assert repr(cluster.run(ECHO, *AWKWARD)) == repr(AWKWARD)
    table = cluster.client.table("depot-1", "inventory")
    for value in [*AWKWARD, nested(200)]:
        table.put("a/b c?", value)
        assert repr(table.get("a/b c?", "missing")) == repr(value)


def test_any_name_will_do(cluster):
    for name in ["..", "a/b?c#d", "100% é"]:
        cluster.client.create_table(name)
        assert cluster.client.table("depot-0", name).add(name, 1) == 1
        cluster.client.launch(ECHO, name, [(name, "depot-0")])
        assert cluster.client.outcome(name, name).id == name


@pytest.mark.parametrize(
    "bad, kind",
    [
        (Launch("x", "nowhere"), api.NoSuchPlace),
        (Launch("", "depot-0"), api.Invalid),
        (Launch(7, "depot-0"), api.Invalid),
        (Launch("x", "depot-0", "abc"), api.Invalid),
        (Launch("x", "depot-0", [float("nan")]), api.Invalid),
        (Launch("x", "depot-0", ["\ud800"]), api.Invalid),
        (Launch("x", "depot-0", [{1}]), api.Invalid),
        (Launch("x", "depot-0", nested(201)), api.Invalid),
        ({"id": "x", "place": "depot-0"}, api.Invalid),
    ],
)
def test_launches_before_a_bad_one_stand(cluster, bad, kind):
    with pytest.raises(kind, match="^launch 3: "):
        cluster.client.launch(
            ECHO, "b", [("1", "depot-0"), ("2", "depot-1"), bad, ("4", "depot-0")]
        )
    with pytest.raises(LeaseExpired):
        list(cluster.client.results("b"))
    cluster.client.close("b")
    assert sorted(outcome.id for outcome in cluster.client.results("b")) == ["1", "2"]


def test_launches_are_sent_while_the_input_waits(cluster):
    acknowledged = threading.Semaphore(0)

    def one_at_a_time():
        for number in range(20):
            yield Launch(str(number), "depot-1")
            assert acknowledged.acquire(timeout=60)

    def note(id):
        acknowledged.release()

    assert cluster.client.launch(ECHO, "b", one_at_a_time(), on_acknowledged=note) == 20


def test_the_callers_random_numbers_are_left_alone(cluster, monkeypatch):
    before = random.getstate()
    cluster.client.launch(ECHO, "b", [("a", "depot-0")])
    cluster.client.status()
    monkeypatch.setattr(Nodes, "seems_alive", lambda *_: False)
    assert [outcome.id for outcome in cluster.client.results("b")] == ["a"]
    assert random.getstate() == before


def test_large_values_pass(cluster):
    large = "x" * (12 << 20)
    assert cluster.run(ECHO, large) == [large]
    with pytest.raises(api.TooLarge):
        cluster.client.table("depot-0", "inventory").put("a", large * 3)


@pytest.mark.parametrize(
    ("lost", "raised"), [("DELETE", api.Unavailable), ("GET", api.StillRunning)]
)
def test_forget_is_refused_only_if_no_try_is_in_doubt(cluster, monkeypatch, lost, raised):
    """The answer to the first request with the method `lost` never comes."""
    cluster.client.launch(WAIT, "b", [("x", "depot-1")])
    client, send, losses = Client(), Nodes.send, [lost]

    def lossy(nodes, node, request, timeout):
        if request.method in losses:
            losses.clear()
            raise errors.Silent(f"{node.name} does not answer")
        return send(nodes, node, request, timeout)

    monkeypatch.setattr(Nodes, "send", lossy)
    with pytest.raises(raised):
        client.forget("b")


def test_launches_go_first_to_the_node_that_has_built_their_program(cluster, monkeypatch):
    client, send, answered_builds, offers = Client(), Nodes.send, [], []

    @contextlib.contextmanager
    def noting(nodes, node, request, timeout):
        if request.path.endswith("/launches"):
            offers.append(node)
        with send(nodes, node, request, timeout) as response:
            yield response
        if request.path.startswith("/v1/sources"):
            answered_builds.append(node)

    monkeypatch.setattr(Nodes, "send", noting)
    monkeypatch.setattr(Nodes, "seems_alive", lambda nodes, node: True)
    for number in range(10):
        client.launch(ECHO, "b", [(f"a{number}", "depot-0")])
        assert offers[0] == answered_builds[0]
        offers.clear()


def test_a_batch_is_streamed_cancelled_and_forgotten(cluster):
    client = cluster.client
    client.launch(WAIT, "b", [(id, "depot-1") for id in "xyz"])
    assert list(client.results("b", wait=False)) == []
    with pytest.raises(TimeoutError):
        list(client.results("b", timeout=0.5))
    with pytest.raises(api.StillRunning):
        client.forget("b")
    results = client.results("b")
    client.cancel("b", "y")
    assert next(results).id == "y"
    client.cancel("b")
    assert [outcome.error.type for outcome in results] == ["Cancelled"] * 2
    with pytest.raises(api.NoSuchLaunch):
        client.outcome("b", "w")
    client.forget("b")
    with pytest.raises(api.Forgotten):
        client.launch(ECHO, "b", [("x", "depot-0")])
    with pytest.raises(api.Forgotten):
        list(client.results("b"))


def test_a_transaction_is_all_or_nothing(cluster):
    table = cluster.client.table("depot-2", "inventory")
    operations = [Operation.put("a", "text"), Operation.add("b", 2), Operation.get("c")]
    assert table.transact(*operations, Operation.scan(after="a")) == [None, 2, None, [("b", 2)]]
    with pytest.raises(api.Invalid):
        table.transact(Operation.delete("b"), Operation.add("a", 1))
    table.delete("a")
    assert table.scan() == [("b", 2)]
    with pytest.raises(api.NoSuchTable, match="waypoint table create") as refused:
        cluster.client.table("depot-2", "nothing").get("a")
    assert refused.value.code == "no_such_table"


def test_a_load_keeps_the_later_row_and_stops_at_a_bad_one(cluster):
    rows = [(cluster.places[n % 2], f"{n % 100:02}", n) for n in range(20_000)]
    with pytest.raises(api.NoSuchPlace, match="^row 20001: "):
        cluster.client.load("inventory", [*rows, ("nowhere", "a", 1), ("depot-0", "b", 1)])
    assert list(cluster.client.dump("inventory")) == sorted(rows[-100:])


def test_a_thread_may_load_after_the_main_one_has_ended(cluster):
    script = """
import threading
from waypoint.client import Client

def rows():
    threading.main_thread().join()
    yield from [("depot-0", "a", 1), ("depot-1", "b", 2)]

threading.Thread(target=Client().load, args=("inventory", rows())).start()
"""
    subprocess.run([sys.executable, "-c", script], check=True)
    assert sorted(cluster.client.dump("inventory")) == [("depot-0", "a", 1), ("depot-1", "b", 2)]


def test_a_beat_that_arrives_after_the_launchers_end_does_not_undo_it(cluster):
    is_beating, has_ended, has_arrived = (threading.Event() for _ in range(3))

    class Slow(launchers.Reporter):
        def _try_at(self, *arguments):
            is_beating.set()
            has_ended.wait()
            try:
                return super()._try_at(*arguments)
            finally:
                has_arrived.set()

    with Slow(cluster.client._nodes, "b", None, None):
        is_beating.wait()
    has_ended.set()
    has_arrived.wait()
    assert unfinished_launchers(cluster) == []


def unfinished_launchers(cluster):
    return Route(cluster.client._nodes).call(Request("GET", "/v1/batches/b/launchers"))["unfinished"]


def test_results_fail_after_a_bad_launch_until_a_repeat_or_a_close(cluster):
    client = cluster.client
    for name in "north", "south":
        with pytest.raises(errors.NoSuchPlace):
            client.launch(ECHO, "b", [(name, "depot-0"), ("bad", "nowhere")], name=name)
    client.launch(ECHO, "b", [("rest", "depot-0")], name="north")
    with pytest.raises(LeaseExpired, match=r"finished: 'south' \(failed\):"):
        list(client.results("b"))
    client.close("b")
    assert len(list(client.results("b", expect=3))) == 3
    with pytest.raises(errors.UnexpectedCount, match="but found 3"):
        list(client.results("b", expect=4))


def test_an_owner_has_only_its_own(cluster, tmp_path, monkeypatch):
    token = command(cluster, "token", "create", "ann", "--tables", "inventory")
    shutil.copy(cluster.directory / "cluster.json", tmp_path)
    (tmp_path / "credentials").mkdir()
    shutil.copy(cluster.directory / "credentials/ca.pem", tmp_path / "credentials")
    with pytest.raises(api.NoCluster, match="WAYPOINT_TOKEN"):
        Client(tmp_path)
    monkeypatch.setenv("WAYPOINT_TOKEN", token)
    ann = Client(tmp_path)
    monkeypatch.delenv("WAYPOINT_TOKEN")
    assert [ann.table("depot-1", "inventory").add("a", 1) for _ in range(2)] == [1, 2]
    ann.launch(ECHO, "b", [("x", "depot-1", [1])])
    assert [outcome.result for outcome in ann.results("b")] == [[1]]
    assert cluster.client.outcome("@ann/b", "x").result == [1]
    for forbidden in [ann.status, ann.table("depot-1", "manifests").scan]:
        with pytest.raises(api.Forbidden):
            forbidden()
    command(cluster, "token", "revoke", "ann")
    with pytest.raises(api.Unauthorized):
        ann.launch(Program.from_source("#" * (30 << 20)), "c", [])


def test_an_empty_token_is_not_the_operators(cluster, monkeypatch):
    monkeypatch.setenv("WAYPOINT_TOKEN", "")
    with pytest.raises(api.NoCluster, match="holds no token"):
        Client()


class ClusterWithTls(Cluster):
    """Its hosts are not spelled as loopback, though its addresses are."""

    def _init(self, *arguments):
        super()._init(*arguments)
        file = self.directory / "cluster.json"
        file.write_text(re.sub(r'"host": "[^"]*"', '"host": "depots.test"', file.read_text()))


def test_tls_trusts_only_the_clusters_own_authority(cluster, tmp_path):
    with ClusterWithTls(places=2) as secure:
        large = "x" * (5 << 20)
        assert secure.run(ECHO, large) == [large]
        secure.nodes[1].freeze()
        for _ in range(4):
            assert Client(secure.directory).places() == secure.places
        secure.nodes[1].thaw()
        shutil.copytree(cluster.directory / "credentials", tmp_path / "credentials")
        shutil.copy(secure.directory / "cluster.json", tmp_path)
        with pytest.raises(api.WrongCluster):
            Client(tmp_path).places()


def test_each_class_of_error_has_a_code_of_the_api():
    document = json.loads((ROOT / "docs/openapi.json").read_text())
    codes = set(document["components"]["schemas"]["Code"]["enum"])
    classes = set(errors.Problem.__subclasses__()) - {errors.Silent}
    assert {each.code for each in classes} <= codes
    for each in classes:
        assert getattr(api, each.code.title().replace("_", "")) is each
    newer = errors.parse_problem({"code": "newer", "message": "m", "remedy": "r"})
    assert (type(newer), newer.code) == (api.Problem, "newer")


def test_a_mistyped_batch_is_refused_and_its_name_stays_free(cluster):
    client = cluster.client
    for wait in (False, True):
        with pytest.raises(api.NoSuchBatch):
            list(client.results("typo", wait=wait))
    for call in (client.cancel, client.forget):
        with pytest.raises(api.NoSuchBatch):
            call("typo")
    client.launch(ECHO, "typo", [("a", "depot-0")])
    assert [outcome.status for outcome in client.results("typo")] == ["done"]
    client.launch(ECHO, "empty", [])
    assert list(client.results("empty")) == []


def test_results_wait_for_a_launcher_that_is_still_sending(cluster):
    has_read_one = threading.Event()

    def slowly():
        yield "first", "depot-0"
        has_read_one.wait()
        time.sleep(1.5)
        yield "last", "depot-1"

    threading.Thread(target=cluster.client.launch, args=(ECHO, "b", slowly()), daemon=True).start()
    ids = []
    for outcome in cluster.client.results("b"):
        ids.append(outcome.id)
        has_read_one.set()
    assert ids == ["first", "last"]


def test_results_give_up_on_a_launcher_that_has_died(cluster, tmp_path):
    (tmp_path / "job.py").write_text("def main():\n    pass\n")
    line = [cluster.binary, "--cluster", cluster.directory, "launch", "job.py", "--batch", "b"]
    pipe = subprocess.PIPE
    with subprocess.Popen(line, cwd=tmp_path, stdin=pipe, stdout=pipe, bufsize=0) as launcher:
        launcher.stdin.write(b'{"id": "only", "place": "depot-0", "args": []}\n')
        launcher.stdout.readline()
        launcher.kill()
    outcomes = cluster.client.results("b")
    assert next(outcomes).id == "only"
    with pytest.raises(LeaseExpired):
        next(outcomes)
    cluster.client.launch(ECHO, "b", [("other", "depot-0")])
    with pytest.raises(LeaseExpired):
        list(cluster.client.results("b"))
    cluster.client.launch(tmp_path / "job.py", "b", [("only", "depot-0")])
    assert sorted(outcome.id for outcome in cluster.client.results("b")) == ["only", "other"]


def test_a_loss_that_the_input_itself_meets_does_not_pass_for_its_end(cluster):
    def launches():
        yield ("first", "depot-0")
        raise errors.PlaceLost("the input came from a batch that was partly lost", "")

    with pytest.raises(errors.PlaceLost):
        cluster.client.launch(ECHO, "b", launches())
    assert [launcher["state"] for launcher in unfinished_launchers(cluster)] == ["failed"]


@pytest.mark.parametrize("interruption", [KeyboardInterrupt, SystemExit])
def test_a_launcher_that_is_interrupted_counts_as_killed(cluster, interruption):
    is_acknowledged = threading.Event()

    def launches():
        yield "first", "depot-0"
        is_acknowledged.wait()
        raise interruption

    with pytest.raises(interruption):
        cluster.client.launch(ECHO, "b", launches(), on_acknowledged=lambda _: is_acknowledged.set())
    with pytest.raises(LeaseExpired):
        list(cluster.client.results("b"))
    cluster.client.launch(ECHO, "b", [("first", "depot-0"), ("last", "depot-0")])
    assert sorted(outcome.id for outcome in cluster.client.results("b")) == ["first", "last"]


def write_files(directory, files):
    for name, contents in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(contents)


def test_a_program_means_the_same_as_under_the_command(cluster, tmp_path, monkeypatch):
    files = {
        "job/rules/rates.py": b"RATE = 7",
        "job/plug.py": b"NAME = 'plug'",
        "job/pack/__init__.py": b"",
        "job/pack/data/table.bin": b"\xff\x00",
        "venv/lib/python3.11/site-packages/installed/__init__.py": b"from .inner import VALUE",
        "venv/lib/python3.11/site-packages/installed/inner.py": b"VALUE = 3",
        "job/main.py": b"""
import importlib, pkgutil, pack
try:
    from rules.rates import RATE
    from installed import VALUE
except ImportError:
    RATE = VALUE = None
NAME = importlib.import_module("plug").NAME
DATA = list(pkgutil.get_data("pack", "data/table.bin"))
def main():
    return [RATE, VALUE, NAME, DATA]
""",
    }
    write_files(tmp_path, files)
    monkeypatch.setenv("VIRTUAL_ENV", str(tmp_path / "venv"))
    assert cluster.run(tmp_path / "job/main.py") == [7, 3, "plug", [255, 0]]


def test_the_deepest_row_can_be_read_and_loaded_again(cluster):
    source = """
from waypoint import rebind
def main():
    value = {'a"]': 1.0}
    for _ in range(997):
        value = [value]
    rebind("inventory").put("deep", value)
    try:
        rebind("inventory").put("deeper", [value])
    except ValueError:
        return value
"""
    result = cluster.run(Program.from_source(source))
    assert cluster.client.load("manifests", cluster.client.dump("inventory")) == 1
    [row] = cluster.client.dump("manifests")
    for value in (result, row.value):
        for _ in range(997):
            [value] = value
        assert value == {'a"]': 1.0}


def test_a_request_that_is_too_large_is_refused(cluster):
    puts = [Operation.put(key, "x" * 25_000_000) for key in "ab"]
    with pytest.raises(api.TooLarge):
        Client(cluster.directory, timeout=30).table("depot-0", "inventory").transact(*puts)


@pytest.mark.parametrize("entry", ["../lib", "{}/lib"])
def test_a_module_in_a_directory_added_to_the_path_is_not_missed(cluster, tmp_path, entry):
    for name in ("job", "lib"):
        (tmp_path / name).mkdir()
    (tmp_path / "job/main.py").write_text(f"""
import sys
sys.path.insert(0, {entry.format(tmp_path)!r})
try:
    from rates import RATE
except ImportError:
    RATE = 1
def main():
    return RATE
""")
    assert cluster.run(tmp_path / "job/main.py") == 1
    (tmp_path / "lib/rates.py").write_text("RATE = 7")
    with pytest.raises(api.Invalid, match="added to `sys.path`"):
        cluster.run(tmp_path / "job/main.py")


def test_a_module_in_a_zip_file_added_to_the_path_is_not_missed(cluster, tmp_path):
    with zipfile.ZipFile(tmp_path / "vendor.zip", "w") as archive:
        archive.writestr("lib/rates.py", "RATE = 7")
    (tmp_path / "main.py").write_text("import sys\nsys.path.insert(0, 'vendor.zip/lib')\nimport rates\ndef main(): pass")
    with pytest.raises(api.Invalid, match="added to `sys.path`"):
        cluster.run(tmp_path / "main.py")


def test_a_file_that_is_never_imported_need_not_be_text(cluster, tmp_path):
    (tmp_path / "pack").mkdir()
    (tmp_path / "pack/__init__.py").write_text("RATE = 7")
    (tmp_path / "pack/old.py").write_bytes(b"NAME = '\xe9'")
    (tmp_path / "main.py").write_text("import pack\ndef main():\n    return pack.RATE")
    assert cluster.run(tmp_path / "main.py") == 7


@pytest.mark.parametrize("uses_command", [False, True])
def test_odd_files_are_found_as_cpython_finds_them(cluster, tmp_path, monkeypatch, uses_command):
    files = {
        "job/pack/__init__.py": b"",
        "job/pack/wide\u3000space.txt": b"1",
        "job/pack/\udcff.py": b"",
        "job/pack/unused.py": b"#" * (41 << 20),
        "venv/lib/python3.11/site-packages/more.pth": f"{tmp_path}/more \n".encode(),
        "more/installed.py": b"VALUE = 3",
        "job/main.py": b"""# coding: latin-1
import pkgutil, pack, installed
DATA = pkgutil.get_data("pack", "wide\\u3000space.txt").decode()
def main():
    return [DATA, installed.VALUE, "\xe9"]
""",
    }
    write_files(tmp_path, files)
    link = tmp_path / "link.py"
    link.symlink_to("job/main.py")
    monkeypatch.setenv("VIRTUAL_ENV", str(tmp_path / "venv"))
    if uses_command:
        line = [cluster.binary, "run", link]
        ran = subprocess.run(line, capture_output=True, check=True)
        assert json.loads(ran.stdout) == ["1", 3, "é"]
    else:
        assert cluster.run(link) == ["1", 3, "é"]


def test_a_raised_budget_is_the_top_levels_too(cluster):
    program = Program.from_source("SIZE = len(bytes(270 << 20))\ndef main():\n    return SIZE")
    with pytest.raises(api.Invalid, match="BudgetExceeded"):
        cluster.run(program)
    assert cluster.run(program, limits=api.Limits(memory_bytes=300 << 20)) == 270 << 20


def test_a_raised_budget_is_also_that_of_a_module_that_only_a_function_imports(cluster, tmp_path):
    (tmp_path / "heavy.py").write_text("SIZE = len(bytes(270 << 20))\n")
    # The agent has no room to run that module itself.
    body = "held = bytes(100 << 20)\n    import heavy\n    return heavy.SIZE + len(held)"
    (tmp_path / "job.py").write_text(f"def main():\n    {body}\n")
    program = Program.from_file(tmp_path / "job.py")
    assert cluster.run(program, limits=api.Limits(memory_bytes=300 << 20)) == 370 << 20


def test_an_agent_adds_no_row_that_could_not_be_loaded_again(cluster):
    source = "import waypoint\ndef main():\n    waypoint.rebind('inventory').add('k' * 6_000_000, 1)"
    with pytest.raises(api.LaunchFailed, match="33 MiB"):
        cluster.run(Program.from_source(source))


@pytest.mark.parametrize("uses_command", [False, True])
def test_a_launcher_fails_if_it_was_closed_while_its_clock_stood_still(
    cluster, tmp_path, uses_command
):
    if not uses_command:
        with pytest.raises(LeaseExpired):
            launches = [("a", "depot-0", [])]
            cluster.client.launch(ECHO, "b", launches, on_acknowledged=lambda _: cluster.client.close("b"))
        return
    (tmp_path / "job.py").write_text("def main():\n    pass\n")
    line = [cluster.binary, "--cluster", cluster.directory, "launch", "job.py", "--batch", "b"]
    pipe = subprocess.PIPE
    with subprocess.Popen(line, cwd=tmp_path, stdin=pipe, stdout=pipe, bufsize=0) as launcher:
        launcher.stdin.write(b'{"id": "a", "place": "depot-0", "args": []}\n')
        launcher.stdout.readline()
        cluster.client.close("b")
        launcher.stdin.close()
        assert launcher.wait() == 1


def test_a_request_that_is_written_after_its_launcher_was_closed_launches_nothing(cluster, monkeypatch):
    acknowledged, send = threading.Semaphore(0), wire._WatchedSocket.sendall

    def send_late(socket, data):
        if b'"late"' in data:
            cluster.client.close("b")
        send(socket, data)

    def launches():
        yield "early", "depot-0"
        acknowledged.acquire()
        yield "late", "depot-0"

    monkeypatch.setattr(wire._WatchedSocket, "sendall", send_late)
    with pytest.raises(LeaseExpired, match="has been closed"):
        cluster.client.launch(ECHO, "b", launches(), on_acknowledged=lambda _: acknowledged.release())
    assert [outcome.id for outcome in cluster.client.results("b")] == ["early"]
