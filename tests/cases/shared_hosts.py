#!/usr/bin/env python3
"""Only one of a place's hosts is large enough for a step. Arguments name the cases to run.

They need root, for a network and a size of memory of their own.
"""

import os
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import binary, from_lines, main, require, to_lines, wait_until
from releases import release_0_4, running
from stage import Stage, run_cases

GIB = 1 << 30
LARGE, *SMALL = HOSTS = ["10.9.0.1", "10.9.0.2", "10.9.0.3"]
HEAVY = """from waypoint import receive
def main():
    size, turns = receive()
    buffer = bytes(size << 20)
    for _ in range(turns):
        pass
    return len(buffer) >> 20
"""


class Mixed(Stage):
    """Hosts have 6 GiB, except that those of the `small` nodes have 2."""

    def __init__(self, hosts: list[str], small: tuple[str, ...]) -> None:
        super().__init__(len(hosts), 1, "--hosts", ",".join(hosts))
        self.small = small

    def restart(self, *nodes: str) -> None:
        limits = resource.getrlimit(resource.RLIMIT_DATA)
        for node in nodes:
            resource.setrlimit(resource.RLIMIT_DATA, (2 * GIB, limits[1]) if node in self.small else limits)
            super().restart(node)
        resource.setrlimit(resource.RLIMIT_DATA, limits)

    def leader(self) -> str:
        return self.status()["places"][0]["leader"]

    def launch_heavy(self) -> None:
        wait_until(lambda: self.leader() == "n0", "n0 leads")
        (program := self.folder / "heavy.py").write_text(HEAVY)
        launch = to_lines([{"id": "a", "place": "depot-0", "args": []}])
        self.command("launch", program, "--batch", "b", "--max-memory", GIB, "--fuel", 10**11, stdin=launch)

    def require_result(self) -> str:
        done = self.attempt("results", "b", "--wait", timeout_s=60)
        require(done.returncode is not None, "after 60 s the agent has neither ended nor failed")
        [outcome] = from_lines(done.stdout)
        require(outcome.get("result") == 800, f"it failed, while {self.leader()} leads: {outcome.get('error')}")
        return "the agent has its result"


def restart_of_the_large_host(nodes_there: int) -> str:
    """The preferred leader is on the large host, and is down for a few seconds just when the step is due."""
    with Mixed([*HOSTS, *[LARGE] * (nodes_there - 1)], small=("n1", "n2")) as stage:
        stage.launch_heavy()
        stage.terminate("n0")
        stage.command("send", "b", "a", "[800, 0]", timeout_s=60)
        time.sleep(2)
        stage.heal()
        return stage.require_result()


def large_host_is_upgraded_last(upgraded: tuple[str, ...]) -> str:
    """The preferred leader is small, and the step takes some seconds."""
    new = binary()
    with running(release_0_4()), Mixed(HOSTS, small=("n0", "n1")) as stage, running(new):
        for node in upgraded:
            stage.terminate(node)
            stage.heal()
        stage.launch_heavy()
        stage.command("send", "b", "a", "[800, 3000000000]", timeout_s=60)
        return stage.require_result()


def pretend_hosts() -> None:
    if "HOSTS_UNSHARED" not in os.environ:
        command = ["unshare", "--mount", "--net", sys.executable, *sys.argv]
        os.execvpe("unshare", command, os.environ | {"HOSTS_UNSHARED": "1"})
    for words in ["link set lo up", *(f"address add {host}/32 dev lo" for host in HOSTS)]:
        subprocess.run(["ip", *words.split()], check=True)
    with tempfile.NamedTemporaryFile("w") as file:
        print(f"MemTotal: {6 * GIB >> 10} kB", file=file, flush=True)
        subprocess.run(["mount", "--bind", file.name, "/proc/meminfo"], check=True)


CASES = {
    "four-nodes": lambda: restart_of_the_large_host(4),
    "one-node-control": lambda: restart_of_the_large_host(1),
    "upgraded-last": lambda: large_host_is_upgraded_last(("n0", "n1")),
    "upgraded-control": lambda: large_host_is_upgraded_last(("n0", "n1", "n2")),
}

if __name__ == "__main__":
    pretend_hosts()
    main(lambda: run_cases(CASES))
