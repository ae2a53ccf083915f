"""Cuts links with nftables. This runs only in a network namespace that `run` has made for it.

Each node runs with a group id of its own, by which its connections are marked. Clients have the mark 0.
"""

import contextlib
import itertools
import subprocess
import threading

FIRST_GROUP = 61000
MOST_NODES = 64
BASE_PORT = 7400
# What is done to the packets of a link that is cut.
HARMS = {
    "drop": "drop",
    "reset": "reject with tcp reset",
    "lossy": "numgen random mod 100 < 15 drop",
    "slow": "limit rate over 1 mbytes/second drop",
    "brittle": "meta length > 30000 numgen random mod 100 < 3 reject with tcp reset",
    "large": "meta length > 1400 drop",
}


def index(node):
    return int(node[1:])


def peer_port(node):
    return BASE_PORT + 2 * index(node)


class Network:
    def __init__(self):
        self._cuts = {}
        self._serial = itertools.count()
        self._lock = threading.Lock()
        for command in ("ip link set lo up", "ip address add 10.9.0.1/24 dev lo"):
            subprocess.run(command.split(), check=True)
        marks = "\n".join(
            f"meta skgid {FIRST_GROUP + each} ct direction original ct mark set {each + 1}"
            for each in range(MOST_NODES)
        )
        self._load(
            f"table ip check {{\nchain marks {{\ntype filter hook output priority 0;\nct state established accept\n"
            f"{marks}\n}}\nchain cuts {{\ntype filter hook input priority 0;\n}}\n}}"
        )

    def _load(self, script):
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def _apply(self):
        rules = [
            f"add rule ip check cuts {rule}" for rules in self._cuts.values() for rule in rules
        ]
        self._load("\n".join(["flush chain ip check cuts", *rules, ""]))

    @contextlib.contextmanager
    def _holding(self, rules):
        key = next(self._serial)
        with self._lock:
            self._cuts[key] = rules
            self._apply()
        try:
            yield
        finally:
            with self._lock:
                del self._cuts[key]
                self._apply()

    def cut(self, links, harm="drop"):
        """Harms the connections that the first node of each pair dials to the second. That is one direction."""
        pairs = ", ".join(f"{index(source) + 1} . {peer_port(target)}" for source, target in links)
        sides = ["dport"] if harm == "reset" else ["dport", "sport"]
        return self._holding(
            [f"ct mark . tcp {side} {{ {pairs} }} {HARMS[harm]}" for side in sides if links]
        )

    def cut_clients(self, nodes, loses):
        """Drops clients' `requests` to these nodes, or only the `replies` of connections that are open."""
        ports = ", ".join(str(peer_port(node) + 1) for node in nodes)
        if loses == "requests":
            return self._holding([f"ct mark 0 tcp dport {{ {ports} }} drop"])
        return self._holding([f"ct mark 0 tcp sport {{ {ports} }} meta length > 100 drop"])
