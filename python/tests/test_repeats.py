"""A launcher stands for an unfinished one only as far as their inputs have been compared."""

import json
import subprocess

import pytest
from relay import Relay, api
from waypoint.client.fingerprints import Fingerprints
from waypoint.client.launchers import ROUND

pytestmark = pytest.mark.waypoint(nodes=1, timeout=120)
either_client = pytest.mark.parametrize("is_python", [True, False], ids=["python", "command"])


class SilentPlace(Relay):
    """No request that needs every place is answered."""

    wanted = property(lambda _: ("POST", "/settle"), lambda *_: None)


def report(cluster, *ids, gives_fingerprint=True):
    """The launcher `old` says that it has read these ids."""
    read = Fingerprints()
    for id in ids:
        read.add(id, remembers=False)
    tag = {"id": "old", "name": ids[0], "attempt": ROUND + len(ids)}
    tag |= {"fingerprint": read.latest()} if gives_fingerprint else {}
    body = json.dumps({"launcher": tag, "beat": len(ids), "state": "sending"}).encode()
    assert api(cluster, "POST", "/v1/batches/b/launchers", body)[0] == 200


def is_replaced(cluster):
    settled = json.loads(api(cluster, "POST", "/v1/batches/b/settle", b"{}")[2])
    [old] = settled["launchers"]["unfinished"]
    return old["is_replaced"]


@pytest.fixture
def repeat(cluster, tmp_path, is_python):
    job = tmp_path / "job.py"
    job.write_text("def main(): pass")

    def repeat(*ids, way=cluster, name=None):
        if is_python:
            return way.client.launch(job, "b", [(id, "depot-0") for id in ids], name=name)
        text = "".join(json.dumps({"id": id, "place": "depot-0"}) + "\n" for id in ids)
        line = [cluster.binary, "--cluster", way.directory, "launch", job, "--batch", "b"]
        line += ["--as", name] if name else []
        return subprocess.run(line, input=text, capture_output=True, text=True, check=True).stderr

    return repeat


@either_client
def test_no_launcher_is_replaced_while_a_place_is_silent(cluster, tmp_path, repeat, is_python):
    report(cluster, "first")
    with SilentPlace(cluster, tmp_path) as relay:
        notes = repeat("first", "south", way=relay)
        relay.shutdown()
    assert not is_replaced(cluster)
    assert is_python or "does not count as a repeat" in notes
    repeat("first", "south")
    assert is_replaced(cluster)


@either_client
def test_a_launch_after_the_comparison_undoes_the_replacement(cluster, repeat):
    report(cluster, "first")
    repeat("first", "south", "west")
    assert is_replaced(cluster)
    report(cluster, "first", "north")
    assert not is_replaced(cluster)


@either_client
def test_a_launcher_without_a_fingerprint_is_replaced_only_by_a_given_name(cluster, repeat):
    report(cluster, "first", "north", gives_fingerprint=False)
    repeat("first", "south")
    assert not is_replaced(cluster)
    repeat("first", "north", name="first")
    assert is_replaced(cluster)
