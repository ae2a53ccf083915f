import subprocess
from pathlib import Path

from waypoint.testing import Cluster

ROOT = Path(__file__).parents[2]


def command(cluster: Cluster, *arguments: str) -> str:
    """Runs the `waypoint` command, and returns its standard output."""
    line = [cluster.binary, "--cluster", cluster.directory, *arguments]
    return subprocess.run(line, check=True, stdout=subprocess.PIPE, text=True).stdout
