"""Another launch with a used id is refused, and the rest of the input goes on."""

import json
import subprocess

import pytest
from waypoint.client import Conflict, Program

SOURCE = "def main(order):\n    return order\n"


def test_conflicts_are_raised_once_the_other_launches_are_durable(cluster):
    client, program, acknowledged = cluster.client, Program.from_source(SOURCE), []
    client.launch(program, "b", [("a", "depot-0", [{"x": 1, "y": 2}])])
    orders = [("a", 9), ("a", {"y": 2, "x": 1}), ("b", 1), ("b", 1.0), ("b", 1), ("c", 3)]
    launches = [(id, "depot-0", [order]) for id, order in orders]
    with pytest.raises(Conflict) as raised:
        client.launch(program, "b", launches, on_acknowledged=acknowledged.append)
    assert sorted(raised.value.ids) == ["a", "b"]
    assert sorted(acknowledged) == ["a", "b", "b", "c"]
    results = {outcome.id: repr(outcome.result) for outcome in client.results("b")}
    assert results == {"a": "{'x': 1, 'y': 2}", "b": "1", "c": "3"}


def test_the_command_can_repeat_what_python_has_launched(cluster, tmp_path):
    cluster.client.launch(Program.from_source(SOURCE), "b", [("a", "depot-0", ["é"])])
    line = json.dumps({"id": "a", "place": "depot-0", "args": ["é"]})
    command = [cluster.binary, "--cluster", cluster.directory, "launch", "job.py", "--batch", "b"]
    for source, status in (SOURCE, 0), (SOURCE + "RATE = 2\n", 1):
        (tmp_path / "job.py").write_text(source)
        done = subprocess.run(command, cwd=tmp_path, input=line, text=True, check=False)
        assert done.returncode == status
