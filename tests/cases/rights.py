#!/usr/bin/env python3
"""What a token, a key or a backup must not give. Arguments name the cases to run."""

import http.client
import http.server
import json
import secrets
import shutil
import ssl
import subprocess
import sys
import threading
import time
from concurrent.futures import wait
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from disks import Site
from harness import binary, execute, from_lines, main, require, succeeded, to_lines
from stage import run_cases


def address_of(site, number):
    nodes = json.loads((site._config / "cluster.json").read_text())["map"]["nodes"]
    return nodes[number]["http_address"]


def connect(site):
    return http.client.HTTPConnection(address_of(site, 0), timeout=15)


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


def authority_vouches_for_no_other_site():
    with Site(1, 1) as site:
        keys = site._config / "credentials"
        (site.folder / "names").write_text("subjectAltName=DNS:bank.example\n")

        def openssl(words):
            return execute(["openssl", *words.split()], cwd=site.folder)

        succeeded(openssl("req -newkey rsa:2048 -nodes -keyout key -subj /CN=bank -out request"))
        signer = f"-CA {keys}/ca.pem -CAkey {keys}/ca.key"
        succeeded(openssl(f"x509 -req -in request {signer} -extfile names -out site"))
        verdict = openssl(f"verify -CAfile {keys}/ca.pem -verify_hostname bank.example site")
        require(verdict.returncode != 0, "whoever trusts ca.pem accepts it for bank.example")
        return "the name is refused"


def backup_holds_no_secret():
    with Site(1, 1) as site:
        secret = secrets.token_urlsafe()
        url = f"http://127.0.0.1:{site._base_port + 3}"
        binding = to_lines([{"place": "depot-0", "http": url, "headers": {"X-Key": secret}}])
        site.command("resource", "bind", "shop", "--no-check", stdin=binding)
        site.command("backup", backup := site.folder / "backup")
        files = [it.read_bytes() for it in backup.rglob("*") if it.is_file()]
        require(not any(secret.encode() in it for it in files), "the backup has the secret")
        return "the secret is not in it"


def removed_machine_gets_no_token():
    heard = []

    class Removed(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            heard.append(self.headers.get("Authorization", ""))
            self.send_error(503)

    with Site(4, 4) as site:
        shutil.copytree(site._config, old := site.folder / "client")
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(old / "credentials" / "n3.pem")
        port = int(address_of(site, 3).rsplit(":", 1)[1])
        site.remove_node("n3", is_dead=False)
        token = site.command("token", "create", "ann").strip()
        server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Removed)
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        site.pause(*site.nodes)
        commands = [site.begin("--token", token, "batches", "--cluster", old) for _ in range(12)]
        time.sleep(2)
        site.resume(*site.nodes)
        wait(commands)
        require(not any(token in it for it in heard), "the removed machine was sent the token")
        return "it was sent no token"


CASES = {
    "authority-vouches-for-no-other-site": authority_vouches_for_no_other_site,
    "backup-holds-no-secret": backup_holds_no_secret,
    "removed-machine-gets-no-token": removed_machine_gets_no_token,
    "audit-outlasts-a-flood": audit_outlasts_a_flood,
    "reader-gives-up-no-live-launcher": reader_gives_up_no_live_launcher,
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
