"""A throwaway cluster of real processes, driven through the `waypoint` command."""

import json
import os
import signal
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlencode

from ports import ROOT, claim_ports

BINARY = Path(os.environ.get("WAYPOINT_BINARY", ROOT / "target/debug/waypoint")).resolve()


class Cluster:
    def __init__(self, nodes, places, *options):
        with ExitStack() as resources:
            shape = ("--nodes", nodes, "--places", places, "--base-port", claim_ports(nodes, resources))
            self.scratch = resources.enter_context(tempfile.TemporaryDirectory(prefix="waypoint-console-"))
            self.directory = Path(self.scratch, "cluster")
            self.run("cluster", "up", self.directory, *shape, *options)
            self.resources = resources.pop_all()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with self.resources:
            self.run("cluster", "down", self.directory)

    def command(self, *arguments):
        return [BINARY, "--cluster", self.directory, *map(str, arguments)]

    def run(self, *arguments, input=""):
        ran = subprocess.run(self.command(*arguments), input=input, capture_output=True, text=True)
        assert ran.returncode == 0, ran
        return ran.stdout.strip()

    def launch(self, source, batch, arguments_by_id, *options, file="job.py", place="depot-0"):
        path = Path(self.scratch, file)
        path.write_text(source)
        launches = [{"id": id, "place": place, "args": args} for id, args in arguments_by_id.items()]
        self.run("launch", path, "--batch", batch, *options, input="\n".join(map(json.dumps, launches)))

    def put(self, place, key, value):
        self.run("table", "load", "inventory", input=json.dumps({"place": place, "key": key, "value": value}))

    def link(self, *options, **page):
        return self.run("console", *options) + "&" + urlencode(page)

    def status(self):
        return json.loads(self.run("status", "--json"))

    def cpu_seconds(self):
        """Of all the nodes, on Linux."""
        stats = (Path(f"/proc/{int(pid.read_text())}/stat") for pid in self.directory.glob("*.pid"))
        ticks = sum(int(field) for stat in stats for field in stat.read_text().split()[13:15])
        return ticks / os.sysconf("SC_CLK_TCK")

    def kill(self, node):
        os.kill(int((self.directory / f"{node}.pid").read_text()), signal.SIGKILL)

    def revive(self):
        self.run("cluster", "up", self.directory)
