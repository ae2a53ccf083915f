#!/usr/bin/env python3
"""A whole backup can be restored on machines that have the disks for it. Arguments name the cases to run."""

import resource
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import last_line, main, require, succeeded, to_lines, waypoint
from stage import Stage, run_cases

NODE_BYTES = 1 << 30
APPROVAL = """
import csv, datetime, decimal, json, re
from waypoint import receive
VERSION = {}
def main():
    return receive()
"""


class Small(Stage):
    """Each node may use 1 GiB, which is the least that the guide to sizing allows."""

    def restart(self, *nodes):
        usual = resource.getrlimit(resource.RLIMIT_DATA)
        resource.setrlimit(resource.RLIMIT_DATA, (NODE_BYTES, usual[1]))
        try:
            super().restart(*nodes)
        finally:
            resource.setrlimit(resource.RLIMIT_DATA, usual)

    def release(self, version):
        """Whether a launch of this version of the program is acknowledged."""
        (program := self.folder / f"approval_{version}.py").write_text(APPROVAL.format(version))
        line = to_lines([{"id": "a", "place": self.places[version % len(self.places)], "args": []}])
        return self.attempt("launch", program, "--batch", f"day-{version}", stdin=line, timeout_s=30).returncode == 0

    def restore_on(self, nodes):
        self.command("backup", backup := self.folder / "backup", timeout_s=60)
        self.kill(*self.nodes)
        for folder in [self._config, *self.folder.glob("n*.data"), *self.folder.glob("n*.config")]:
            shutil.rmtree(folder)
        self.nodes = [f"n{index}" for index in range(nodes)]
        options = ["--from", backup, "--nodes", nodes, "--base-port", self._base_port]
        succeeded(waypoint("cluster", "restore", self._config, *options))
        self.restart(*self.nodes)
        done = self.attempt("status", "--wait", timeout_s=75)
        require(done.returncode == 0, f"the restore on {nodes} nodes has not ended after 75 s: {last_line(done.stderr)}")


def restore_of_versions(nodes, versions, nodes_after):
    with Small(nodes, 2 * nodes) as stage:
        with ThreadPoolExecutor(2) as pool:
            taken = sum(pool.map(stage.release, range(versions)))
        require(taken == versions, f"the scene was not set: {taken} of {versions} versions were launched")
        stage.restore_on(nodes_after)
        return f"{taken} versions were restored on {nodes_after} nodes"


CASES = {
    "many-programs-on-fewer-nodes": lambda: restore_of_versions(6, 42, 3),
    "many-programs-control": lambda: restore_of_versions(6, 42, 6),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
