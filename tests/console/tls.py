"""A cluster that speaks only HTTPS, and a browser that trusts it."""

import os
import subprocess
from pathlib import Path
from unittest import mock

from browser import Browser
from cluster import Cluster


def trusting_browser(test, nodes, places):
    """Gives both. They last as long as the test."""
    # It leads to the loopback, but does not count as that.
    cluster = test.enterContext(Cluster(nodes, places, "--hosts", "::ffff:127.0.0.1"))
    assert cluster.link().startswith("https://")
    trusted = Path(cluster.scratch, ".pki/nssdb")
    trusted.mkdir(parents=True)
    authority = cluster.directory / "credentials/ca.pem"
    for action in (["-N", "--empty-password"], ["-A", "-n", "ca", "-t", "C,,", "-i", authority]):
        subprocess.run(["certutil", "-d", f"sql:{trusted}", *action], check=True)
    with mock.patch.dict(os.environ, HOME=cluster.scratch):
        return cluster, test.enterContext(Browser())
