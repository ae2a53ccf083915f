#!/usr/bin/env python3
"""Runs a night while asking what an open console asks, to show what being watched costs.

    benches/console.py target/release/waypoint night --places 600 --nodes 16

It asks for each part of the front page every 2 s, which is more often than a console does.
"""

import http.client
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROUTES = ["overview", "batches", "stuck"]
EVERY_SECONDS = 2
TIMEOUT_SECONDS = 10


def ask(route):
    """The status of the answer, or None while the cluster is not there."""
    try:
        (file,) = Path(scratch).glob("*/*/cluster.json")
        address = json.loads(file.read_text())["map"]["nodes"][0]["http_address"]
        token = (file.parent / "credentials/operator.token").read_text().strip()
        connection = http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)
        connection.request("GET", f"/v1/{route}", headers={"Authorization": f"Bearer {token}"})
        answer = connection.getresponse()
        answer.read()
        return answer.status
    except (OSError, ValueError, http.client.HTTPException):
        return None


def watch(route):
    statuses = Counter()
    while night.poll() is None:
        statuses[ask(route)] += 1
        time.sleep(EVERY_SECONDS)
    return f"console  {route}: {statuses[200]} of {statuses.total()} answered"


with tempfile.TemporaryDirectory() as scratch:
    night = subprocess.Popen(sys.argv[1:], env={**os.environ, "TMPDIR": scratch})
    with ThreadPoolExecutor(len(ROUTES)) as pool:
        print(*pool.map(watch, ROUTES), sep="\n")
sys.exit(night.returncode)
