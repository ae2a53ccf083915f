#!/usr/bin/env python3
"""Waypoint on 12 hosts in three regions, with every answer checked. The exit status is 1 if any is wrong.

    WAYPOINT=path/to/waypoint ./trials.py [TRIAL,...] [options for run, such as --cc cubic]

Each trial has a new cluster, with its data in memory. The client has a thirteenth host, in east.
    4KiB, 64KiB, 4MB   hop times on idle links, against the floor
    beside             4 KiB hops, while three agents of 4 MB tour the same depots
    slow               the same, with one host on 10 Mbit/s
    region             the same, with a whole region on 10 Mbit/s
    cut                launches and hops in two regions, while the third is cut off
    idle               how often nodes with no work take each other for dead
    mix                the mix of sizes, flat out. With four cores or fewer, give it --rate 25 or less

Nodes keep the chunks of the agents that pass. With TRIAL_NEW_CARGO=1, an agent of 4 MB carries new bytes on every hop.
"""

import json
import os
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from typing import Any

WAYPOINT = os.environ.get("WAYPOINT", "waypoint")
SECONDS = int(os.environ.get("TRIAL_SECONDS", "60"))
MORE = os.environ.get("NIGHT_OPTIONS", "")
NEW_CARGO = os.environ.get("TRIAL_NEW_CARGO") == "1"
PAYLOAD = 1448 / 1500
OVERHEAD = 1536  # An agent's route, findings and frames.
HEAVY = """
from hashlib import sha256
from waypoint import here, now, sleep, travel

def cargo(seed, hop):
    state, blocks = int.from_bytes(sha256(f"{seed} {hop}".encode()).digest() * 16, "little"), []
    for _ in range(4_000_000 // 512):
        state = (state * 0xD1342543DE82EF95 + 1) & ((1 << 4096) - 1)
        blocks.append(state.to_bytes(512, "little"))
    return b"".join(blocks)

def main(seed, route, until, renews):
    load, seen, times = cargo(seed, 0), [], []
    while now() < until:
        if renews and seen:
            load = None
            sleep(0)
            load = cargo(seed, len(seen))
            sleep(0)
        left = now()
        travel(route[len(seen) % len(route)])
        seen.append(here())
        times.append(now() - left)
    return {"digest": sha256(load).hexdigest(), "seen": seen, "times": times}
"""


def output(*command: object, **options: Any) -> Any:
    return subprocess.check_output([str(word) for word in command], text=True, **options)


def network() -> Any:
    return json.loads(output("wan", "stats"))


def grown(before: Any, after: Any, counter: str) -> Any:
    return sum(
        host[counter] - before["hosts"][name][counter] for name, host in after["hosts"].items()
    )


def floor_ms(reach: str, state_bytes: float) -> float:
    """One trip to the destination, and one commit. The state crosses a link for each."""
    asked = network()["settings"]
    copy_ms = (state_bytes + OVERHEAD) * 8 / (asked["rate"] * 1e3 * PAYLOAD)
    return float(asked["near"] + asked[reach] / 2 + 2 * copy_ms)


class Cluster:
    def __init__(self) -> None:
        self.hosts = [
            line.split()
            for line in output("wan", "hosts").splitlines()
            if not line.startswith("east4 ")
        ]
        self.directory = Path(tempfile.mkdtemp()) / "cluster"
        os.environ["WAYPOINT_CLUSTER"] = str(self.directory)
        hosts = ",".join(f"{region}={address}" for _, region, address in self.hosts)
        output(
            WAYPOINT,
            "cluster",
            "init",
            self.directory,
            "--nodes",
            12,
            "--places",
            12,
            "--hosts",
            hosts,
            stderr=subprocess.STDOUT,
        )
        (self.directory / "waypoint.toml").write_text("cores = 1\n")
        self.nodes = [self.start(k) for k in range(12)]
        output(WAYPOINT, "status", "--wait-healthy", stderr=subprocess.STDOUT, timeout=90)
        time.sleep(5)  # Leaders go to their first replicas.

    def start(self, k: int) -> subprocess.Popen[bytes]:
        with open(self.directory / f"n{k}.log", "a") as log:
            return subprocess.Popen(
                ["wan", "on", self.hosts[k][0], WAYPOINT, "serve", self.directory, f"n{k}"],
                stderr=log,
            )

    def count(self, *names: str) -> list[int]:
        """Sums these counters over the nodes."""
        trust = ssl.create_default_context(cafile=self.directory / "credentials/ca.pem")
        token = {
            "Authorization": "Bearer "
            + (self.directory / "credentials/operator.token").read_text().strip()
        }
        lines = []
        for k, (_, _, address) in enumerate(self.hosts):
            request = urllib.request.Request(
                f"https://{address}:{7401 + 2 * k}/metrics", headers=token
            )
            lines += (
                urllib.request.urlopen(request, context=trust, timeout=30)
                .read()
                .decode()
                .splitlines()
            )
        return [
            sum(
                int(line.split()[1]) for line in lines if line.startswith(f"waypoint_{name}_total ")
            )
            for name in names
        ]


class Night:
    def __init__(self, cluster: Cluster, options: str) -> None:
        self.cluster, self.counts, self.before = (
            cluster,
            cluster.count("peer_losses", "elections", "snapshots_installed"),
            network(),
        )
        print(f"night {options}")
        flags = f"night --json --seed 1 --skew 0 {options} {MORE}".split()
        self.out, self.errors = tempfile.TemporaryFile("w+"), tempfile.TemporaryFile("w+")  # noqa: SIM115
        self.process = subprocess.Popen(
            [WAYPOINT, *flags, "--cluster", cluster.directory],
            stdout=self.out,
            stderr=self.errors,
        )

    def finish(self, alone: bool = True) -> Any:
        status, after = self.process.wait(), network()
        self.out.seek(0), self.errors.seek(0)
        if status:
            sys.exit(f"the night failed:\n{self.errors.read()}{self.out.read()}")
        night = json.load(self.out)
        for reach, key in ("near", "hop_times_within_region"), ("far", "hop_times_across_regions"):
            floor = (
                ""
                if night["state"] == "mix"
                else f", floor {floor_ms(reach, night['mean_state_bytes']):.0f}"
            )
            for it in night[key]:
                print(
                    f"  {reach} {it['band']}: {it['count']} hops, median {it['p50_ms']:.0f}, p99 {it['p99_ms']:.0f}, max {it['max_ms']:.0f}{floor} ms"
                )
        state, sent = (
            night["hops"] * night["mean_state_bytes"],
            grown(self.before, after, "sent_bytes"),
        )
        print(
            f"  {night['hops']} hops in {night['seconds']:.0f} s, {night['violations']} violations, {night['failures']} failures"
        )
        if alone:
            print(
                f"  for each byte of state: {sent / state:.2f} on the wire, {night['per_hop']['wire_bytes'] * night['hops'] / state:.2f} sent by nodes"
            )
        counts = self.cluster.count("peer_losses", "elections", "snapshots_installed")
        print(
            "  {} peers taken for dead, {} changes of leader, {} snapshots".format(
                *(a - b for a, b in zip(counts, self.counts))
            )
        )
        used = {
            key: after[key] - self.before[key]
            for key in ("seconds", "cpu_seconds", "delivered", "late_10ms")
        }
        print(
            f"  cores: nodes {sum(node['cpu_seconds'] for node in night['by_node']) / used['seconds']:.2f}, rig {used['cpu_seconds'] / used['seconds']:.2f};"
            f" packets: {used['late_10ms'] / used['delivered']:.2%} over 10 ms late, {grown(self.before, after, 'queue_drops') / used['delivered']:.2%} met a full queue"
        )
        return night


class Heavies:
    """Agents of 4 MB that tour for so many seconds. They touch no table, so a night can run beside them."""

    def __init__(self, count: int, seconds: int) -> None:
        source = Path(tempfile.mkdtemp()) / "heavy.py"
        source.write_text(HEAVY)
        self.routes = [
            [f"depot-{(4 * seed + k) % 12}" for k in (1, 6, 8, 11, 3, 9, 4, 7, 2, 5, 10, 0)]
            for seed in range(count)
        ]
        until = time.time() + seconds
        launches = [
            {"id": str(seed), "place": route[-1], "args": [seed, route, until, NEW_CARGO]}
            for seed, route in enumerate(self.routes)
        ]
        output(
            WAYPOINT,
            "launch",
            source,
            "--batch",
            "heavy",
            input="\n".join(map(json.dumps, launches)),
        )

    def finish(self) -> None:
        oracle: dict[str, Any] = {}
        times: dict[str, list[float]] = {"near": [], "far": []}
        exec(HEAVY.replace("from waypoint", "#"), oracle)  # noqa: S102
        outcomes = [
            json.loads(line) for line in output(WAYPOINT, "results", "heavy", "--wait").splitlines()
        ]
        assert sorted(int(it["id"]) for it in outcomes) == list(range(len(self.routes))), outcomes
        for outcome in outcomes:
            seed, result = int(outcome["id"]), outcome["result"]
            cargo = oracle["cargo"](seed, len(result["seen"]) - 1 if NEW_CARGO else 0)
            assert result["digest"] == oracle["sha256"](cargo).hexdigest(), outcome
            assert all(
                place == self.routes[seed][k % 12] for k, place in enumerate(result["seen"])
            ), outcome
            stops = [self.routes[seed][-1], *result["seen"]]
            regions = [int(place.removeprefix("depot-")) // 4 for place in stops]
            for (left, reached), seconds in zip(pairwise(regions), result["times"]):
                times["near" if left == reached else "far"].append(seconds * 1000)
        for reach, each in times.items():
            if each:
                print(
                    f"  {reach} 4 MB: {len(each)} hops, median {statistics.median(each):.0f},"
                    f" max {max(each):.0f}, floor {floor_ms(reach, 4e6):.0f} ms"
                )


def beside(cluster: Cluster) -> None:
    night = Night(cluster, f"--state 4KiB --rate 200 --seconds {SECONDS + 15}")
    time.sleep(6)  # A night that finds other agents first waits for them to leave.
    Heavies(3, SECONDS).finish()
    night.finish(alone=False)


def mix(cluster: Cluster, options: str) -> Any:
    night = Night(cluster, f"--state mix --seconds 60 {options}")
    time.sleep(20)
    before = network()
    time.sleep(40)
    after, figures = network(), night.finish()
    capacity, seconds = (
        12 * after["settings"]["rate"] * 1e6 / 8,
        after["seconds"] - before["seconds"],
    )
    print(
        f"  seconds 20 to 60: {statistics.mean(figures['hops_by_second'][20:60]):.0f} hops/s,"
        f" links {grown(before, after, 'sent_bytes') / seconds / capacity:.0%} full, rig {(after['cpu_seconds'] - before['cpu_seconds']) / seconds:.2f} cores;"
        f" with two copies a hop the links allow {capacity * PAYLOAD / 2 / (figures['mean_state_bytes'] + OVERHEAD):.0f}"
    )
    for way in "sent", "received":
        rates = (
            host[f"{way}_bytes"] - before["hosts"][name][f"{way}_bytes"]
            for name, host in after["hosts"].items()
        )
        print(f"  Mbit/s {way}:", *(round(rate / seconds / 125e3) for rate in rates))
    return figures


def slow(cluster: Cluster) -> None:
    output("wan", "set", "east1", "--rate", 10)
    beside(cluster)
    print_slow_nodes()


def region(cluster: Cluster) -> None:
    output("wan", "set", "north", "--rate", 10)
    beside(cluster)
    print_slow_nodes()


def print_slow_nodes() -> None:
    nodes = json.loads(output(WAYPOINT, "status", "--json"))["nodes"]
    print("  status calls these slow:", [node["name"] for node in nodes if node.get("slow")])
    print("  Mbit/s:", [round(node.get("link_bytes_per_second", 0) / 125e3) for node in nodes])


def cut(cluster: Cluster) -> None:
    options = f"--state 4KiB --rate 400 --seconds {SECONDS + 10} --only east,west"
    night = Night(cluster, options)
    time.sleep(8)
    output("wan", "cut", "north")
    time.sleep(SECONDS)
    output("wan", "heal", "north")
    print("  launches waited:", night.finish()["launch_wait"])


def idle(cluster: Cluster) -> None:
    (before,) = cluster.count("peer_losses")
    time.sleep(SECONDS)
    print(f"{cluster.count('peer_losses')[0] - before} peers taken for dead in {SECONDS} idle s")


TRIALS: dict[str, Callable[[Cluster], object]] = {
    "4KiB": lambda cluster: Night(cluster, f"--state 4KiB --rate 200 --seconds {SECONDS}").finish(),
    "64KiB": lambda cluster: Night(
        cluster, f"--state 64KiB --rate 40 --seconds {SECONDS}"
    ).finish(),
    "4MB": lambda _: Heavies(1, SECONDS).finish(),
    "beside": beside,
    "slow": slow,
    "region": region,
    "cut": cut,
    "idle": idle,
    "mix": lambda cluster: mix(
        cluster, f"--in-flight {round(30.72 * network()['settings']['rate'])}"
    ),
}

if __name__ == "__main__":
    me, rest = Path(__file__).resolve(), sys.argv[1:]
    names = rest.pop(0).split(",") if rest and not rest[0].startswith("-") else list(TRIALS)
    if set(names) - set(TRIALS) or {"-h", "--help"} & set(rest):
        sys.exit(__doc__)
    for name in names:
        if "WAN_NAME" in os.environ:
            TRIALS[name](Cluster())
        elif subprocess.call(
            [
                "setpriv",
                "--pdeathsig",
                "KILL",
                me.with_name("run"),
                "--regions",
                "east=5,west=4,north=4",
                "--cc",
                "bbr",
                *rest,
                "--",
                "wan",
                "on",
                "east4",
                sys.executable,
                me,
                name,
            ]
        ):
            sys.exit(1)
