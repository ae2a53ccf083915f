#!/usr/bin/env python3
"""What a token, a key or a backup must not give. Arguments name the cases to run."""

import http.client
import json
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from disks import Site
from harness import binary, from_lines, main, require, to_lines
from stage import run_cases


def connect(site):
    nodes = json.loads((site._config / "cluster.json").read_text())["map"]["nodes"]
    return http.client.HTTPConnection(nodes[0]["http_address"], timeout=15)


def ask(connection, token, method, path, body=None):
    headers = {"Authorization": f"Bearer {token}"}
    connection.request(method, f"/v1/{path}", body and json.dumps(body), headers)
    return connection.getresponse().read()


def audit_outlasts_a_flood():
    with Site(1, 1) as site:
        ann, bob = (site.command("token", "create", name).strip() for name in ("ann", "bob"))
        row = to_lines([{"place": "depot-0", "key": "k", "value": 0}])
        site.command("--token", bob, "table", "load", "inventory", stdin=row)
        connection = connect(site)
        for number in range(5000):
            ask(connection, ann, "POST", f"batches/{number}{'x' * 1000}/cancel")
        owners = {line["owner"] for line in from_lines(site.command("audit"))}
        require({"ann", "bob"} <= owners, f"the log names only {owners}")
        return "the other owner's line is there"


def reader_gives_up_no_live_launcher():
    with Site(1, 1) as site:
        owner = site.command("token", "create", "ann").strip()
        reader = site.command("token", "create", "ann", "--role", "reader").strip()
        (job := site.folder / "job.py").write_text("def main():\n    return 1\n")
        flags = ["--batch", "b", "--token", owner, "--cluster", site._config]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        with subprocess.Popen([binary(), "launch", job, *flags], **pipes) as launch:
            print('{"id": "a", "place": "depot-0"}', file=launch.stdin, flush=True)
            launch.stdout.readline()
            listed = ask(connect(site), reader, "GET", "batches/b/launchers")
            silent = [{"id": it["id"], "beat": 10**9} for it in json.loads(listed)["unfinished"]]
            answer = ask(connect(site), reader, "POST", "batches/b/settle", {"silent": silent})
            require(b"sending" in answer, f"a live launcher was given up: {answer}")
            launch.kill()
        status = site.attempt("results", "b", "--wait", "--token", reader, timeout_s=60).returncode
        require(status == 1, f"beside a dead launcher, the reader's `results` ended with {status}")
        return "only the dead launcher was given up"


CASES = {
    "audit-outlasts-a-flood": audit_outlasts_a_flood,
    "reader-gives-up-no-live-launcher": reader_gives_up_no_live_launcher,
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
