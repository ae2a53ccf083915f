#!/usr/bin/env python3
"""Times the snapshot, the backup and the restore of large depots, on three nodes of this machine.

    benches/pages.py --gigabytes 2 --depots 1 snapshot
    benches/pages.py --gigabytes 10 --depots 5 backup

`snapshot` wipes a node during a night, and does so again with a kill of each end. `restart` kills
every node during a night, and `rolling` restarts them in turn, as an upgrade does. `night` compares
the rates of a night with and without backups. `backup` also restores the backup.
Each checks every answer of the night, or the number of rows.
"""

import argparse
import base64
import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

NODES = ["n0", "n1", "n2"]
LOADERS = 8
ROWS_PER_WRITE = 1000


class Cluster:
    def __init__(self, directory: Path, stack: contextlib.ExitStack) -> None:
        self.directory = directory
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        stack.callback(self.kill, *NODES)
        for node in NODES:
            self.start(node)

    def start(self, node: str) -> None:
        command = [options.binary, "serve", self.directory, node]
        self.nodes[node] = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def kill(self, *nodes: str) -> None:
        for node in nodes:
            self.nodes[node].kill()
            self.nodes[node].wait()

    def status(self, *flags: str) -> Any:
        return json.loads(waypoint("status", "--cluster", self.directory, "--json", *flags))

    def rows(self) -> list[int]:
        return [place["rows"] for place in self.status("--wait-healthy")["places"]]

    def peak_megabytes(self) -> list[int]:
        texts = [Path(f"/proc/{it.pid}/status").read_text() for it in self.nodes.values()]
        return [int(text.split("VmHWM:")[1].split()[0]) // 1000 for text in texts]


def waypoint(*words: object) -> str:
    ran = subprocess.run(
        [options.binary, *map(str, words)], capture_output=True, text=True, check=False
    )
    if ran.returncode:
        raise SystemExit(f"{words} failed: {ran.stderr[-1000:]}")
    return ran.stdout


@contextlib.contextmanager
def timed(what: str) -> Iterator[None]:
    began = time.monotonic()
    yield
    seconds = time.monotonic() - began
    print(f"{what}: {seconds:.1f} s, {options.gigabytes * 1000 / seconds:.0f} MB/s", flush=True)


def load(directory: Path, loader: int) -> None:
    command = [options.binary, "table", "load", "manifests", "--cluster", directory]
    size = options.row_bytes
    writes = int(options.gigabytes * 1e9) // size // ROWS_PER_WRITE
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        assert process.stdin
        for write in range(loader, writes, LOADERS):
            noise = base64.b64encode(os.urandom(size * ROWS_PER_WRITE * 3 // 4))
            line = b'{"place":"depot-%d","key":"%07d%%03d","value":"%%s"}\n'
            line %= (write % options.depots, write)
            rows = (
                line % (k, noise[k * size : (k + 1) * size - 12]) for k in range(ROWS_PER_WRITE)
            )
            process.stdin.write(b"".join(rows))
    assert process.returncode == 0, "a load failed"


@contextlib.contextmanager
def night(cluster: Cluster, seconds: int, *flags: object) -> Iterator[dict[str, Any]]:
    """Runs a night meanwhile. What it yields has the figures afterwards."""
    words = ["night", "--cluster", cluster.directory, "--json", "--state", "4KiB", *flags]
    command = [options.binary, *map(str, words), "--seconds", str(seconds)]
    figures: dict[str, Any] = {}
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        yield figures
        figures |= json.loads(process.communicate()[0])
    assert figures["violations"] == figures["failures"] == 0, figures


def snapshot(cluster: Cluster) -> None:
    def wipe() -> None:
        cluster.kill("n2")
        shutil.rmtree(cluster.directory / "n2")
        cluster.start("n2")

    with night(cluster, options.night_seconds, "--rate", 5000) as figures:
        time.sleep(3)
        with timed("a wiped node catches up"):
            wipe()
            cluster.status("--wait-healthy")
        print(f"peak memory in MB: {cluster.peak_megabytes()}")
    print("longest hop in each second, ms:", *figures["longest_hop_ms_by_second"])
    with night(cluster, options.night_seconds, "--rate", 5000) as figures:
        time.sleep(3)
        with timed("the same, through a kill of each end"):
            wipe()
            for node in "n2", None:
                time.sleep(1.5 * options.gigabytes)
                node = node or cluster.status()["places"][0]["leader"]
                cluster.kill(node)
                cluster.start(node)
            cluster.status("--wait-healthy")
    print("longest hop in each second, ms:", *figures["longest_hop_ms_by_second"])


def restart(cluster: Cluster) -> None:
    with night(cluster, 10):
        time.sleep(9)
        cluster.kill(*NODES)
        began = time.monotonic()
        for node in NODES:
            cluster.start(node)
        cluster.status("--wait")
        print(f"every place serves after {time.monotonic() - began:.1f} s", flush=True)


def rolling(cluster: Cluster) -> None:
    with night(cluster, options.night_seconds, "--rate", 20_000) as figures:
        time.sleep(3)
        began = time.monotonic()
        for node in NODES:
            cluster.nodes[node].terminate()
            cluster.nodes[node].wait()
            cluster.start(node)
            cluster.status("--wait-healthy")
        seconds = time.monotonic() - began
    longest = max(it or 0 for it in figures["longest_hop_ms_by_second"])
    print(f"a rolling restart: {seconds:.1f} s, longest hop {longest} ms", flush=True)


def night_beside_backups(cluster: Cluster) -> None:
    copy, seconds = cluster.directory.with_name("backup"), 10
    for backs_up in False, True, False, True:
        with night(cluster, seconds) as figures:
            ends_at = time.monotonic() + seconds
            while backs_up and time.monotonic() < ends_at:
                waypoint("backup", copy, "--cluster", cluster.directory)
                shutil.rmtree(copy)
        print(f"{figures['hops_per_second']:.0f} hops/s", "beside backups" * backs_up, flush=True)


def backup(cluster: Cluster, stack: contextlib.ExitStack) -> None:
    rows, copy = cluster.rows(), cluster.directory.with_name("backup")
    with timed("backup"):
        waypoint("backup", copy, "--cluster", cluster.directory)
    print(f"peak memory in MB: {cluster.peak_megabytes()}")
    cluster.kill(*NODES)
    shutil.rmtree(cluster.directory)
    with timed("restore"):
        shape = ["--nodes", 3, "--base-port", options.base_port]
        waypoint("cluster", "restore", cluster.directory, "--from", copy, *shape)
        restored = Cluster(cluster.directory, stack)
        restored.status("--wait")
    print(f"peak memory in MB: {restored.peak_megabytes()}")
    assert restored.rows() == rows, "the restored places have other numbers of rows"


def main() -> None:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "cluster"
        shape = ["--nodes", 3, "--places", 24, "--base-port", options.base_port]
        waypoint("cluster", "init", directory, *shape)
        cluster = Cluster(directory, stack)
        cluster.status("--wait-healthy")
        with timed("load"), ProcessPoolExecutor(LOADERS) as pool:
            list(pool.map(load, [directory] * LOADERS, range(LOADERS)))
        # The peaks of memory must not be those of the load.
        cluster.kill(*NODES)
        cluster = Cluster(directory, stack)
        cluster.status("--wait-healthy")
        trials = {
            "snapshot": snapshot,
            "restart": restart,
            "rolling": rolling,
            "night": night_beside_backups,
        }
        for name, trial in trials.items():
            if name in options.trials:
                trial(cluster)
        if "backup" in options.trials:
            backup(cluster, stack)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument(
    "trials", nargs="+", choices=["snapshot", "restart", "rolling", "night", "backup"]
)
parser.add_argument("--binary", default="target/release/waypoint")
parser.add_argument("--gigabytes", type=float, default=2)
parser.add_argument("--depots", type=int, default=1)
parser.add_argument("--row-bytes", type=int, default=120)
parser.add_argument("--night-seconds", type=int, default=30)
parser.add_argument("--base-port", type=int, default=16400)
options = parser.parse_args()
if __name__ == "__main__":
    main()
