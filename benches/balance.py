#!/usr/bin/env python3
"""Shows how leaderships follow the load, on nodes that each have their own cores of this machine.

    benches/balance.py --cores 2,2,2,2 --kill-at 10 -- --visit money --seconds 30
    benches/balance.py --cores 2,2,2,2 --rivals 2 -- --state 4KiB --seconds 30

What follows `--` goes to `waypoint night`, which gets the cores that are left, or else all of them.
Each line has the places that each node leads, the cores that it uses, how many places have changed
their leader, and who leads the busiest depot.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

DOWN_SECONDS = 5
SAMPLE_SECONDS = 2


class Cluster:
    def __init__(self, directory: Path, stack: contextlib.ExitStack) -> None:
        self.directory, self.stack = directory, stack
        counts = [int(count) for count in options.cores.split(",")]
        hosts = ",".join(f"127.0.0.{1 + node}" for node in range(len(counts)))
        flags = ["--nodes", len(counts), "--hosts", hosts, "--base-port", options.base_port]
        waypoint("cluster", "init", directory, "--places", 600, *flags)
        # A node with fewer cores is not told so, and stands for a slow machine.
        (directory / "waypoint.toml").write_text(f"cores = {max(counts)}\n")
        free = sorted(os.sched_getaffinity(0))
        self.cores = [[free.pop(0) for _ in range(count)] for count in counts]
        self.other_cores = free or sorted(os.sched_getaffinity(0))
        self.nodes = [self.start(node) for node in range(len(counts))]

    def spawn(self, cores: list[int], *words: object) -> subprocess.Popen[bytes]:
        command = ["taskset", "-c", ",".join(map(str, cores)), *map(str, words)]
        with (self.directory / f"{words[1]}.out").open("wb") as output:
            process = subprocess.Popen(command, stdout=output, stderr=subprocess.DEVNULL)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def start(self, node: int) -> subprocess.Popen[bytes]:
        return self.spawn(self.cores[node], options.binary, "serve", self.directory, f"n{node}")

    def leaders(self, *flags: str) -> list[str | None]:
        status = json.loads(waypoint("status", "--cluster", self.directory, "--json", *flags))
        return [place["leader"] for place in status["places"]]

    def cpu_seconds(self) -> list[float]:
        stats = [Path(f"/proc/{node.pid}/stat").read_text().split() for node in self.nodes]
        return [(int(stat[13]) + int(stat[14])) / os.sysconf("SC_CLK_TCK") for stat in stats]


def waypoint(*words: object) -> str:
    command = [options.binary, *map(str, words)]
    return subprocess.run(command, check=False, capture_output=True, text=True).stdout


def watch(cluster: Cluster, night: subprocess.Popen[bytes]) -> None:
    began = sampled_at = time.monotonic()
    leaders, cpu = cluster.leaders(), cluster.cpu_seconds()
    kill_at, start_at = options.kill_at, float("inf")
    while night.poll() is None:
        time.sleep(SAMPLE_SECONDS)
        earlier_leaders, leaders = leaders, cluster.leaders()
        earlier_cpu, cpu = cpu, cluster.cpu_seconds()
        length, sampled_at = time.monotonic() - sampled_at, time.monotonic()
        led = "".join(f"{leaders.count(f'n{node}'):4}" for node in range(len(cpu)))
        used = "".join(
            f"{max(b - a, 0) / length:5.1f}" for a, b in zip(earlier_cpu, cpu, strict=True)
        )
        moved = sum(a != b for a, b in zip(earlier_leaders, leaders, strict=True))
        now = sampled_at - began
        print(f"{now:3.0f} s  led{led}  cores{used}  moved {moved:3}  {leaders[0]}", flush=True)
        if now >= kill_at:
            cluster.nodes[options.victim].kill()
            kill_at, start_at = float("inf"), now + DOWN_SECONDS
        elif now >= start_at:
            cluster.nodes[options.victim], start_at = cluster.start(options.victim), float("inf")


def main() -> None:
    with tempfile.TemporaryDirectory() as root, contextlib.ExitStack() as stack:
        cluster = Cluster(Path(root) / "cluster", stack)
        cluster.leaders("--wait-healthy")
        for _ in range(options.rivals):
            cluster.spawn(cluster.cores[options.victim], "sh", "-c", "while :; do :; done")
        flags = ["--cluster", cluster.directory, "--json", *options.night]
        watch(cluster, cluster.spawn(cluster.other_cores, options.binary, "night", *flags))
        summary = json.loads((cluster.directory / "night.out").read_text())
    print(
        "thousands of hops, by second:", *(f"{it / 1000:.1f}" for it in summary["hops_by_second"])
    )
    print(f"{summary['hops_per_second']:.0f} hops/s, {summary['violations']} violations")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binary", default="target/release/waypoint")
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--cores", default="2,2,2,2", help="of each node")
    parser.add_argument("--victim", type=int, default=0, help="the number of a node")
    parser.add_argument("--kill-at", type=float, default=float("inf"), help="the victim, for 5 s")
    parser.add_argument("--rivals", type=int, default=0, help="busy loops on the victim's cores")
    parser.add_argument("night", nargs="*")
    options = parser.parse_args()
    main()
