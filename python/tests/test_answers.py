"""An acknowledgement, or an exit status of 0, means that all the work was done as it was asked for."""

import csv
import json
import re
import subprocess
import time

import pytest
from relay import api
from waypoint.client import Conflict, LeaseExpired, NoSuchPlace, Program

pytestmark = pytest.mark.waypoint(nodes=1, timeout=120)


def attempt(cluster, *arguments, text=""):
    line = [cluster.binary, "--cluster", cluster.directory, *arguments]
    return subprocess.run(line, input=text, capture_output=True, text=True, check=False)


def launch(cluster, is_python, job, launches, name=None):
    """Says whether the launcher succeeded."""
    if not is_python:
        text = "".join(json.dumps({"id": id, "place": place}) + "\n" for id, place in launches)
        naming = ["--as", name] if name else []
        return attempt(cluster, "launch", job, "--batch", "b", *naming, text=text).returncode == 0
    try:
        cluster.client.launch(job, "b", launches, name=name)
    except (Conflict, NoSuchPlace):
        return False
    return True


@pytest.mark.parametrize(
    "package",
    [
        "from importlib.resources import files\ndef read(): return files('tariff')",
        "from pathlib import Path\nC = Path(__file__).with_name('c').read_text()\ndef read(): pass",
    ],
    ids=["resources", "path"],
)
def test_a_repeat_with_other_data_files_is_a_conflict(cluster, tmp_path, package):
    job, folder = tmp_path / "job.py", tmp_path / "tariff"
    job.write_text("import tariff\ndef main(): tariff.read()")
    folder.mkdir()

    def is_acknowledged(files):
        for path in folder.iterdir():
            path.unlink()
        for name, text in {"__init__.py": package, **files}.items():
            (folder / name).write_text(text)
        [answer] = {launch(cluster, it, job, [("a", "depot-0")]) for it in (True, False)}
        return answer

    first = {"a": "2", "b": "3", "c": "2"}
    assert is_acknowledged(first)
    assert not is_acknowledged(first | {"c": "4"})
    assert not is_acknowledged(first | {"c": "3"})
    assert not is_acknowledged(first | {"d": ""})
    assert not is_acknowledged({"z": "2", "b": "3", "c": "2"})
    assert is_acknowledged(first | {".c.swp": "of an editor"})


@pytest.mark.parametrize("is_python", [True, False], ids=["python", "command"])
@pytest.mark.parametrize("name", [None, "north"])
def test_a_shorter_input_repeats_a_launcher_only_by_a_given_name(cluster, tmp_path, is_python, name):
    job, lines = tmp_path / "job.py", [(str(number), "depot-0") for number in range(10)]
    job.write_text("def main(): pass")
    assert not launch(cluster, is_python, job, [*lines, ("bad", "nowhere")], name)
    for repeats_in_python in True, False:
        assert launch(cluster, repeats_in_python, job, lines[:9], name)
    if name is None:
        with pytest.raises(LeaseExpired):
            list(cluster.client.results("b"))
        assert attempt(cluster, "results", "b", "--wait").returncode == 1
        assert launch(cluster, not is_python, job, lines)
    assert len(list(cluster.client.results("b"))) == 10


@pytest.mark.parametrize("is_python", [True, False], ids=["python", "command"])
def test_another_input_with_the_same_first_id_repeats_no_launcher(cluster, tmp_path, is_python):
    job = tmp_path / "job.py"
    job.write_text("def main(): pass")
    first, north, south, last = ((id, "depot-0") for id in ("first", "nörth", "south", "last"))
    assert not launch(cluster, is_python, job, [first, north, last, ("bad", "nowhere")])
    for repeats_in_python in True, False:
        assert launch(cluster, repeats_in_python, job, [first, south, last])
    with pytest.raises(LeaseExpired):
        list(cluster.client.results("b"))
    assert launch(cluster, not is_python, job, [first, last, north, ("bad", "depot-0")])
    assert len(list(cluster.client.results("b"))) == 5


@pytest.mark.parametrize("is_python", [True, False], ids=["python", "command"])
def test_a_killed_launcher_is_compared_by_all_that_it_has_launched(cluster, tmp_path, is_python):
    job = tmp_path / "job.py"
    job.write_text("def main(): pass")
    line = [cluster.binary, "--cluster", cluster.directory, "launch", job, "--batch", "b"]
    with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as dying:
        for id in "first", "north":
            print(json.dumps({"id": id, "place": "depot-0"}), file=dying.stdin, flush=True)
            assert id in dying.stdout.readline()
        dying.kill()

    def replaces_it(*ids):
        assert launch(cluster, is_python, job, [(id, "depot-0") for id in ids])
        settled = json.loads(api(cluster, "POST", "/v1/batches/b/settle", b"{}")[2])
        return all(it["is_replaced"] for it in settled["launchers"]["unfinished"])

    assert not replaces_it("first", "south", "west")
    assert replaces_it("first", "north", "east")


def test_a_failed_child_fails_the_check_and_shows_in_the_csv(cluster):
    source = "from waypoint import spawn\ndef main():\n    spawn(int, 'five')\n    return 1"
    cluster.client.launch(Program.from_source(source), "b", [("a", "depot-1")])
    checked = attempt(cluster, "results", "b", "--wait", "--check", "--csv")
    [row] = csv.DictReader(checked.stdout.splitlines())
    assert (row["status"], row["error"], row["place"]) == ("done", "ValueError", "depot-1")
    assert checked.returncode == 1
    assert "1 agent other than `main` failed" in attempt(cluster, "batches").stdout


def test_no_route_ignores_a_field_or_a_parameter(cluster):
    paths = json.loads(api(cluster, "GET", "/v1/openapi.json")[2])["paths"]
    for route, item in paths.items():
        for method, operation in item.items() if route.startswith("/v1/") else []:
            names = {it["name"]: it["example"] for it in operation["parameters"] if "example" in it}
            request = cluster, method.upper(), route.format(**names)
            answers = [api(*request[:2], request[2] + "?surprise=1")]
            body = operation.get("requestBody", {"content": {"application/json": {}}})
            takes_anything = operation["operationId"] == "put_row"
            if "application/json" in body["content"] and not takes_anything:
                answers.append(api(*request, b'{"surprise": 1}'))
            for status, _, text in answers:
                assert status == 400 and re.search(b"surprise|takes no", text), (method, route, text)
    for nothing in [b"", b"{}", b" { }\n", b"null"]:
        assert api(cluster, "POST", "/v1/names", nothing)[0] == 200


@pytest.mark.waypoint(nodes=3, places=5, timeout=120)
@pytest.mark.parametrize("lost_first", [[], ["depot-3"]], ids=["home", "witness and home"])
def test_a_loss_stops_only_the_launch_whose_message_it_took(cluster, lost_first):
    source = """
from waypoint import rebind, receive, sleep, travel
stock = rebind("inventory")
def main():
    travel("depot-1")
    stock.add("arrived", 1)
    while not stock.get("go on"):
        sleep(0.1)
    return receive(0)
"""
    client, stock = cluster.client, cluster.client.table("depot-1", "inventory")
    client.launch(Program.from_source(source), "b", [("early", "depot-2"), ("late", "depot-2")])
    while stock.get("arrived") != 2:
        time.sleep(0.05)
    client.send("b", "early", "approved")
    for place in [*lost_first, "depot-2"]:
        attempt(cluster, "place", "declare-lost", place, "--force").check_returncode()
    client.send("b", "late", "approved")
    attempt(cluster, "place", "declare-lost", "depot-0", "--force").check_returncode()
    stock.put("go on", 1)
    assert client.outcome("b", "early").error.type == "PlaceLost"
    assert client.outcome("b", "late").check() == "approved"
