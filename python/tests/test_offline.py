"""In a cluster with registries, a reader asks only the homes that its batch uses."""

import os
import queue
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from waypoint.client import Client
from waypoint.client.errors import Forgotten
from waypoint.testing.binary import find_binary
from waypoint.testing.ports import claim_ports

NODES, PLACES = 14, 28


def waypoint(*arguments: object) -> None:
    command = [find_binary(), *map(str, arguments)]
    run = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
    assert run.returncode == 0, run.stderr


@pytest.fixture(scope="module")
def directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """`depot-0` is offline."""
    with ExitStack() as stack:
        path, port = tmp_path_factory.mktemp("offline") / "cluster", claim_ports(NODES, stack)
        waypoint("cluster", "up", path, "--nodes", NODES, "--places", PLACES, "--base-port", port)
        stack.callback(waypoint, "cluster", "down", path)
        waypoint("--cluster", path, "status", "--wait-healthy")
        for node in ("n0", "n2"):
            os.kill(int((path / f"{node}.pid").read_text().split()[0]), signal.SIGKILL)
        (path.parent / "echo.py").write_text("def main(number):\n    return number\n")
        yield path


def test_a_batch_that_avoids_an_offline_depot_is_followed_and_forgotten(directory: Path) -> None:
    numbers: queue.Queue[int | None] = queue.Queue()
    acknowledged: queue.Queue[str] = queue.Queue()
    launches = ((str(it), f"depot-{it}", [it]) for it in iter(numbers.get, None))
    with Client(directory) as client, ThreadPoolExecutor() as threads:
        assert len(client.places()) == PLACES
        program = directory.parent / "echo.py"
        launching = threads.submit(
            client.launch, program, "b", launches, on_acknowledged=acknowledged.put
        )
        try:
            numbers.put(6)
            assert acknowledged.get(timeout=300) == "6"
            outcomes = client.results("b", timeout=300)
            assert next(outcomes).result == 6
            # The batch gains this home while it is being read.
            numbers.put(7)
            assert next(outcomes).result == 7
        finally:
            numbers.put(None)
        assert (launching.result(), list(outcomes)) == (2, [])
        client.forget("b")
        with pytest.raises(Forgotten):
            list(client.results("b"))
