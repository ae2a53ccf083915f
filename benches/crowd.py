#!/usr/bin/env python3
"""Measures a cluster of hundreds of processes on this machine, and prints one line for each goal.

    cargo build --release && benches/crowd.py            600 nodes and places, in about three minutes
    benches/crowd.py --nodes 150 idle restart            only these, on a smaller cluster

The stages run in the order given, on one cluster, which is removed at the end. Linux only: the
figures come from /proc. Connections are counted for the whole machine, so keep it quiet.
"""

import argparse
import concurrent.futures
import http.client
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

IDLE_SECONDS = 5
# Nodes checkpoint, give up retained entries and return their memory within this long of their last work.
SETTLE_SECONDS = 35
# A restart is over when this long passes with no election, and no more connections than a status makes.
CALM_SECONDS = 5
RESTART_SECONDS_MAX = 60
ROWS_PER_PLACE = 100
KNOCK_INTERVAL_SECONDS = 0.05


def waypoint(*arguments, given=None):
    """What the command printed, and how many seconds it took."""
    began = time.monotonic()
    environment = {**os.environ, "WAYPOINT_CLUSTER": str(directory)}
    command = [options.binary, *map(str, arguments)]
    ran = subprocess.run(command, input=given, env=environment, capture_output=True, text=True)
    if ran.returncode != 0:
        sys.exit(f"{' '.join(command)} failed:\n{ran.stderr[-2000:]}\n{ran.stdout[:2000]}")
    return ran.stdout, time.monotonic() - began


def timed(*arguments, given=None):
    return f"{waypoint(*arguments, given=given)[1]:.2f} s"


def cluster_status():
    return json.loads(waypoint("status", "--json")[0])


def pid_of(node):
    return int((directory / f"{node}.pid").read_text())


def pids():
    all_pids = (pid_of(path.stem) for path in directory.glob("*.pid"))
    return [pid for pid in all_pids if Path(f"/proc/{pid}").exists()]


def cpu_clock_of(pid):
    """The id that `clock_getcpuclockid` would give, which Python does not offer."""
    return (~pid << 3) | 2


def cpu_seconds():
    """To the nanosecond, since a node may use less than one tick in a sample."""
    return sum(time.clock_gettime(cpu_clock_of(pid)) for pid in pids())


def resident_mb(pid):
    """With the pages of the binary, though all nodes share those."""
    pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    return pages * os.sysconf("SC_PAGE_SIZE") / 1e6


def tcp_count(name):
    names, values = (line.split() for line in open("/proc/net/snmp") if line.startswith("Tcp:"))
    return int(values[names.index(name)])


def up():
    shape = [f"--nodes={options.nodes}", f"--places={options.nodes}"]
    return timed("cluster", "up", directory, *shape, f"--base-port={options.base_port}")


def idle():
    began, before = time.monotonic(), cpu_seconds()
    time.sleep(IDLE_SECONDS)
    cores = (cpu_seconds() - before) / (time.monotonic() - began)
    memory = sorted(map(resident_mb, pids()))
    median = memory[len(memory) // 2]
    return f"{cores:.2f} cores in all; {median:.1f} MB at the median node, {memory[-1]:.1f} at most"


def settle():
    time.sleep(SETTLE_SECONDS)
    return f"{SETTLE_SECONDS} s"


def night():
    flags = "--json", "--state=4KiB", f"--agents={options.agents}"
    summary = json.loads(waypoint("night", "--cluster", directory, *flags)[0])
    per_hop = summary["per_hop"]
    return (
        f"{summary['hops']:,} hops in {summary['seconds']:.1f} s, {summary['hops_per_second']:,.0f} a "
        f"second, {per_hop['cpu_us']:.0f} µs of CPU each; {summary['violations']} violations"
    )


def status():
    text, seconds = waypoint("status", "--json")
    seen = sum(node["up"] for node in json.loads(text)["nodes"])
    return f"{seconds:.2f} s, with {seen} nodes up; --wait {timed('status', '--wait')}"


def tables():
    places, keys = range(options.nodes), range(ROWS_PER_PLACE)
    rows = [{"place": f"depot-{at}", "key": f"k{key}", "value": key} for at in places for key in keys]
    create = timed("table", "create", "crowd")
    load = timed("table", "load", "crowd", given="\n".join(map(json.dumps, rows)))
    dumped, seconds = waypoint("table", "dump", "crowd")
    assert len(dumped.splitlines()) == len(rows)
    return f"create {create}, load {len(rows):,} rows {load}, dump {seconds:.2f} s"


def batch():
    program = directory.parent / "nothing.py"
    program.write_text("def main():\n    return 0\n")
    launches = [{"id": f"a{n}", "place": f"depot-{n}", "args": []} for n in range(options.nodes)]
    launch = timed("launch", program, "--batch=crowd", given="\n".join(map(json.dumps, launches)))
    results = timed("results", "crowd", "--wait")
    return f"launch {launch}, results {results}, forget {timed('forget', 'crowd')}"


def changes():
    before = cpu_seconds()
    steps = [["place", "add", "annex"], ["place", "retire", "annex"], ["node", "add"]]
    steps.append(["node", "remove", "n7"])
    times = ", ".join(f"{' '.join(step[:2])} {timed(*step)}" for step in steps)
    return f"{times}; {cpu_seconds() - before:.0f} s of CPU"


def knock(address, place):
    """When the place has committed something for a request that was sent now."""
    token = (directory / "credentials" / "operator.token").read_text().strip()
    connection = http.client.HTTPConnection(address)
    path = f"/v1/places/{place}/tables/inventory/knock"
    connection.request("PUT", path, "0", {"Authorization": f"Bearer {token}"})
    return time.monotonic() if connection.getresponse().status < 300 else float("inf")


def freeze_one(place, addresses):
    gateway = next(node for node in place["replicas"] if node != place["leader"])
    victim = pid_of(place["leader"])
    with concurrent.futures.ThreadPoolExecutor(64) as pool:
        os.kill(victim, signal.SIGSTOP)
        began, knocks = time.monotonic(), []
        try:
            while not any(each.done() for each in knocks):
                knocks.append(pool.submit(knock, addresses[gateway], place["name"]))
                time.sleep(KNOCK_INTERVAL_SECONDS)
        finally:
            os.kill(victim, signal.SIGCONT)
    return min(each.result() for each in knocks) - began


def freeze():
    nodes = json.loads((directory / "cluster.json").read_text())["map"]["nodes"]
    addresses = {node["name"]: node["http_address"] for node in nodes}
    places = cluster_status()["places"][:: max(1, options.nodes // 5)]
    times = ", ".join(f"{freeze_one(place, addresses):.2f}" for place in places)
    return f"a frozen leader's place served again after {times} s"


def restart():
    for pid in pids():
        os.kill(pid, signal.SIGKILL)
    began, first_opens = time.monotonic(), tcp_count("PassiveOpens")
    serving = timed("cluster", "up", directory)
    elections, calm_since, opened = None, None, None
    while time.monotonic() - began < RESTART_SECONDS_MAX:
        now = cluster_status()["totals"]["elections"]
        opens, looked_at = tcp_count("PassiveOpens"), time.monotonic()
        if now == elections and opened < options.nodes / 10:
            return (
                f"serving after {serving}, calm after {calm_since - began:.1f} s; {elections} "
                f"elections won, {opens - first_opens:,} connections made"
            )
        time.sleep(CALM_SECONDS)
        elections, calm_since, opened = now, looked_at, tcp_count("PassiveOpens") - opens
    return f"serving after {serving}, and NOT CALM after {RESTART_SECONDS_MAX} s"


STAGES = [idle, status, freeze, tables, batch, changes, night, settle, restart]
EVERYTHING = "idle status freeze tables batch night settle idle restart idle changes".split()

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("stages", nargs="*", help=" ".join(stage.__name__ for stage in STAGES))
parser.add_argument("--binary", default=str(Path(__file__).parent.parent / "target/release/waypoint"))
parser.add_argument("--nodes", type=int, default=600, help="and as many places")
parser.add_argument("--agents", type=int, default=5000, help="in the night")
parser.add_argument("--base-port", type=int, default=22000)
options = parser.parse_args()

by_name = {stage.__name__: stage for stage in STAGES}
if unknown := set(options.stages) - set(by_name):
    parser.error(f"there is no stage {min(unknown)}")
with tempfile.TemporaryDirectory(prefix="waypoint-crowd-") as root:
    directory = Path(root) / "cluster"
    try:
        for stage in [up, *(by_name[name] for name in options.stages or EVERYTHING)]:
            print(f"{stage.__name__:8} {stage()}", flush=True)
    finally:
        waypoint("cluster", "down", directory)
