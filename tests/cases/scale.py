#!/usr/bin/env python3
"""Large clusters: relays, the survey, gossip, and commands that go to every node.

Arguments, if there are any, name the cases to run. It needs root, `unshare`, `ip` and `nft`, because it cuts links
inside a network namespace of its own. Set TMPDIR to a tmpfs, unless the disk can serve hundreds of nodes.
"""

import contextlib
import itertools
import json
import os
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))
import harness
from harness import AGENTS, Background, from_lines, main, require, seeded, to_lines, wait_until
from outside import Caller
from stage import Stage, run_cases

TOUR = AGENTS / "scale" / "tour.py"
FIRST_GROUP = 61000
MOST_NODES = 1100
HARMS = {
    "drop": "drop",
    "reset": "reject with tcp reset",
    "large": "meta length > 3000 drop",
    "slow": "meta length > 1400 limit rate over 1 mbytes/second drop",
}
WITH_THREE_SPARE = (36, 31)
NEWS_S = 30
REPAIR_S = 45
REMOVAL_S = 100
DOUBT_S = 60
now = time.monotonic


def number(node):
    return int(node[1:])


def nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class Crowd(Stage):
    """A cluster of small nodes whose links can be cut. A node's group id marks the connections that it dials."""

    def __init__(self, nodes, places, *flags, settings=""):
        super().__init__(nodes, places, *flags)
        self._settings = f"cores = 1\n{settings}\n"
        self._cuts, self._serial, self._cuts_lock = {}, itertools.count(), threading.Lock()

    def __enter__(self):
        marks = ", ".join(f"{FIRST_GROUP + each} : {each + 1}" for each in range(MOST_NODES))
        nft(
            "flush ruleset\ntable ip scale {\nchain marks {\ntype filter hook output priority 0;\n"
            f"ct state new ct mark set meta skgid map {{ {marks} }}\n}}\n"
            "chain cuts {\ntype filter hook input priority 0;\n}\n}"
        )
        return super().__enter__()

    def restart(self, *nodes):
        """The first nodes share a copy of the first directory, and each later node has a copy of its own."""
        with self._lock:
            for node in nodes:
                if self._closed or node in self._running or node not in self.nodes:
                    continue
                own = self.folder / "first.config"
                if own.exists() and number(node) >= len(json.loads((own / "cluster.json").read_text())["map"]["nodes"]):
                    own = self.folder / f"{node}.config"
                if not own.exists():
                    shutil.copytree(self._config, own)
                    (own / "waypoint.toml").write_text(self._settings)
                self._data(node).mkdir(exist_ok=True)
                command = [harness.binary(), "serve", own, node, "--data", self._data(node)]
                with open(self.folder / f"{node}.log", "ab") as log:
                    streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
                    self._running[node] = harness._start(command, group=FIRST_GROUP + number(node), **streams)

    def coordinator(self):
        return wait_until(lambda: self.status()["map_leader"], "the metadata group has a leader")

    def map_at(self, node):
        status, text = Caller(self, node, 5).ask("GET", "/v1/map")
        require(status == 200, f"{node} gave no map: {text}")
        return json.loads(text)

    @contextlib.contextmanager
    def cut(self, ours, theirs, harm="drop"):
        """Cuts every link between two sets of nodes, in both directions. Clients still reach them all."""
        entries = json.loads((self._config / "cluster.json").read_text())["map"]["nodes"]
        rules = []
        for sources, targets in ((ours, theirs), (theirs, ours)):
            marks = ", ".join(str(number(node) + 1) for node in sources)
            ports = ", ".join(entries[number(node)]["peer_address"].rsplit(":")[-1] for node in targets)
            for side in ["dport"] if harm == "reset" else ["dport", "sport"]:
                rules.append(f"ct mark {{ {marks} }} tcp {side} {{ {ports} }} {HARMS[harm]}")
        key = next(self._serial)
        self._set_cut(key, rules)
        try:
            yield
        finally:
            self._set_cut(key, [])

    def _set_cut(self, key, rules):
        with self._cuts_lock:
            self._cuts[key] = rules
            added = [f"add rule ip scale cuts {rule}" for rules in self._cuts.values() for rule in rules]
            nft("\n".join(["flush chain ip scale cuts", *added, ""]))


def enter_namespace():
    if not os.environ.get("SCALE_UNSHARED"):
        unshare = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], os.environ | {"SCALE_UNSHARED": "1"})
    subprocess.run("ip link set lo up".split(), check=True)


def places_at(crowd, node, asked):
    """The places of which `node` holds a replica, in the map that `asked` has. `status` could open a detour."""
    return [place["listing"]["name"] for place in crowd.map_at(asked)["places"] if number(node) in place["replicas"]]


def repair_beside_a_cut_link(nodes, unheard, dead):
    """A dead node is replaced, although one link is cut, between the coordinator and a node that shares no group with it."""
    with Crowd(nodes, nodes, settings='replace_after = "5s"') as crowd:
        coordinator = crowd.coordinator()
        before = places_at(crowd, dead, coordinator)
        with crowd.cut([coordinator], [unheard]):
            crowd.kill(dead)
            deadline = now() + REPAIR_S
            while (left := places_at(crowd, dead, coordinator)) and now() < deadline:
                time.sleep(1)
    figure = f"{len(left)} of the dead node's {len(before)} replicas were not rebuilt within {REPAIR_S} s: {left}"
    require(not left, figure)
    return figure


def add_island(crowd):
    """Adds a place, whose replicas go to the three nodes that had none. Returns those nodes."""
    crowd.command("place", "add", "north")
    return crowd.place_status()["north"]["replicas"]


def lost_place_returns():
    """The nodes of a lost place start again on a sound network. Soon they confirm no more writes for it."""
    with Crowd(*WITH_THREE_SPARE) as crowd:
        island = add_island(crowd)
        crowd.kill(*island)
        crowd.command("place", "declare-lost", "north")
        time.sleep(3)
        crowd.restart(*island)
        time.sleep(NEWS_S)
        status, _ = Caller(crowd, island[0], 40).ask("PUT", "/v1/places/north/tables/inventory/bolts", 40)
        rows = crowd.dump("inventory")
    figure = f"{NEWS_S} s after its nodes came back, a write to the lost place got {status}; the dump has {len(rows)} rows"
    require(status != 200, figure)
    return figure


def revocation_after_a_partition():
    """Three nodes miss a revocation while they are cut off. Soon after the network heals, they refuse the token."""
    with Crowd(*WITH_THREE_SPARE) as crowd:
        island = add_island(crowd)
        token = crowd.command("token", "create", "ann").strip()
        with crowd.cut(island, [node for node in crowd.nodes if node not in island], "reset"):
            crowd.attempt("token", "revoke", "ann")
            time.sleep(3)
        time.sleep(NEWS_S)
        owner = Caller(crowd, island[0], 40)
        owner._headers["Authorization"] = f"Bearer {token}"
        status, _ = owner.ask("PUT", "/v1/places/north/tables/inventory/bolts", 40)
        rows = crowd.dump("inventory")
    figure = f"{NEWS_S} s after the network healed, a write with the revoked token got {status}; the dump has {len(rows)} rows"
    require(status != 200 and not rows, figure)
    return figure


def move_despite_hiccups():
    """A move of about 20 s ends, although the coordinator is paused for three times 0.35 s in every 15 s."""

    def hiccup(stop):
        while not stop.wait(2):
            for _ in range(3):
                crowd.pause(coordinator)
                time.sleep(0.35)
                crowd.resume(coordinator)
                time.sleep(0.15)
            stop.wait(11.5)

    def remove(node):
        crowd.leaving.add(node)
        began = now()
        return crowd.attempt("node", "remove", node, timeout_s=REMOVAL_S).returncode, now() - began

    with Crowd(330, 16) as crowd:
        coordinator, rng = crowd.coordinator(), seeded("rows")
        rows = [(place, str(row), rng.randbytes(50_000).hex()) for place in ("depot-5", "depot-12") for row in range(150)]
        crowd.load("inventory", rows)
        # The places' own nodes reach each other at full speed, and the first spare nodes at 1 MB/s.
        with crowd.cut(crowd.nodes[3:15], crowd.nodes[18:30], "slow"):
            status, calm_s = remove("n6")
            require(status == 0, f"the removal without hiccups gave {status}")
            with Background(hiccup):
                status, _ = remove("n13")
    figure = f"a removal took {calm_s:.0f} s; with hiccups, the next {'ended' if status == 0 else f'had not ended after {REMOVAL_S} s'}"
    require(status == 0, figure)
    return figure


def hop_despite_lost_large_packets():
    """Two nodes lose large packets to all but their neighbours. A hop between them ends, as it does if they lose all."""

    def hops(harm):
        launches = [{"id": f"a{each}", "place": "depot-5", "args": [harm, ["depot-15"], 600_000, 1]} for each in range(4)]
        with contextlib.ExitStack() as cuts:
            for end in (5, 15):
                far = [node for node in crowd.nodes if abs(number(node) - end) > 2]
                cuts.enter_context(crowd.cut([f"n{end}"], far, harm))
            began = now()
            crowd.command("launch", TOUR, "--batch", harm, stdin=to_lines(launches), timeout_s=DOUBT_S)
            ended = from_lines(crowd.attempt("results", harm, "--wait", timeout_s=DOUBT_S).stdout)
            return f"{len(ended)} of {len(launches)} hops ended in {now() - began:.0f} s", len(ended) == len(launches)

    with Crowd(24, 24) as crowd:
        crowd.launch(TOUR, "code", [{"id": "a0", "place": "depot-0", "args": ["code", crowd.places]}])
        crowd.results("code")
        harmed, holds = hops("large")
        crowd.results("large", timeout_s=30)
        cut, control_holds = hops("drop")
    figure = f"with large packets lost, {harmed}; with the same links cut, {cut}"
    require(holds and control_holds, figure)
    return figure


def repeat_beside_a_node_that_is_cut_off():
    """A site with n0 and a `launch` is cut off. The `launch` is killed, and repeated elsewhere. Later the link returns."""
    with Crowd(3, 3) as crowd:
        plain, lines = AGENTS / "clients" / "plain.py", [to_lines([{"id": id, "place": "depot-0", "args": []}]) for id in "ab"]
        command = [harness.binary(), "launch", plain, "--batch", "b", "--cluster", crowd._config]
        # It has n0's group, so that it is on n0's side of the cut.
        first = harness._start(command, group=FIRST_GROUP, text=True, bufsize=1, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        first.stdin.write(lines[0])
        first.stdout.readline()
        nodes = json.loads((crowd._config / "cluster.json").read_text())["map"]["nodes"]
        ports = ", ".join(node["http_address"].rsplit(":")[-1] for node in nodes[1:])
        crowd._set_cut("launcher", [f"ct mark 1 tcp dport {{ {ports} }} drop"])
        with crowd.cut(["n0"], ["n1", "n2"]):
            time.sleep(4)
            first.kill()
            crowd.command("launch", plain, "--batch", "b", stdin="".join(lines), timeout_s=60)
            time.sleep(25)
        crowd.heal()
        time.sleep(3)
        read = crowd.attempt("results", "b", "--wait", timeout_s=60)
        require(read.returncode == 0, f"after the repeat exited 0, `results --wait` exited {read.returncode}: {read.stderr!r}")
        return "the repeat still counts"


CASES = {
    "repeat-beside-a-node-that-is-cut-off": repeat_beside_a_node_that_is_cut_off,
    "hop-despite-lost-large-packets": hop_despite_lost_large_packets,
    "move-despite-hiccups": move_despite_hiccups,
    "lost-place-returns": lost_place_returns,
    "revocation-after-a-partition": revocation_after_a_partition,
    "repair-beside-a-cut-link": lambda: repair_beside_a_cut_link(16, "n7", "n8"),
    "repair-beside-a-cut-link-with-relays": lambda: repair_beside_a_cut_link(64, "n5", "n6"),
}

if __name__ == "__main__":
    enter_namespace()
    main(lambda: run_cases(CASES))
