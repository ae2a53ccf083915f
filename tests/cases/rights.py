#!/usr/bin/env python3
"""What a token, a key or a backup must not give. Arguments name the cases to run."""

import contextlib
import http.client
import http.server
import json
import secrets
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import wait
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python"))

from disks import Site
from harness import (
    binary,
    execute,
    from_lines,
    main,
    require,
    succeeded,
    to_lines,
    wait_until,
    waypoint,
)
from keys import restore
from stage import run_cases
from waypoint.client import Client
from waypoint.client.removed import LIFETIME_SECONDS

# A client once waited so long before it trusted a lone node.
LONE_WAIT_S = 15
CALLER = """
from waypoint import rebind, receive
def main():
    return [rebind(name).post("").status for name in receive()]
"""
DUMP = ("table", "dump", "inventory", "--cluster")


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
    with tempfile.TemporaryDirectory() as folder:
        keys = Path(folder, "cluster", "credentials")
        hosts = "shop,a.test,b.a.test,192.0.2.1"
        succeeded(waypoint("cluster", "init", keys.parent, "--nodes", 4, "--hosts", hosts))
        for name in ("DNS:shop", "DNS:a.test", "DNS:b.a.test", "IP:192.0.2.1"):
            require(vouches(keys, name), f"ca.pem does not vouch for its own {name}")
        for name in ("DNS:bank.example", "DNS:bank.shop", "IP:192.0.2.2", "IP:2001:db8::1"):
            require(not vouches(keys, name), f"whoever trusts ca.pem accepts it for {name}")
        return "other names are refused"


def vouches(keys, name):
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "names").write_text(f"subjectAltName={name}\n")

        def openssl(words):
            return execute(["openssl", *words.split()], cwd=folder)

        succeeded(openssl("req -newkey rsa:2048 -nodes -keyout key -subj /CN=bank -out request"))
        signer = f"-CA {keys}/ca.pem -CAkey {keys}/ca.key"
        succeeded(openssl(f"x509 -req -in request {signer} -extfile names -out site"))
        return openssl(f"verify -CAfile {keys}/ca.pem -purpose sslserver site").returncode == 0


def new_host_serves_clients_with_the_old_authority():
    host = "::ffff:127.0.0.1"  # It leads to the loopback, but does not count as that.
    with Site(3, 3) as site:
        shutil.copytree(site._config, old := site.folder / "client")
        site.add_node("--host", host)
        site.heal()
        shutil.copy(site._config / "cluster.json", old)
        site.command("audit", "--cluster", old)
        nodes = Client(old)._nodes
        nodes.ask(nodes.map_cache.nodes[3], "/v1/health", 15)
        keys = site._config / "credentials"
        outsider = ssl.create_default_context(cafile=keys / "ca.pem")
        secure = http.client.HTTPSConnection(address_of(site, 3), context=outsider)
        require(b"may_change" in ask(secure, site.token, "GET", "me"), "HTTPS is not served")
        with contextlib.suppress(OSError, http.client.HTTPException):
            answer = ask(http.client.HTTPConnection(address_of(site, 3)), site.token, "GET", "me")
            require(False, f"plain HTTP is served beyond the loopback: {answer}")
        site.kill(*site.nodes)
        for step in ("begin", "switch", "finish"):
            site.command("cluster", "rotate-certificates", step)
        is_limited = vouches(keys, f"IP:{host}") and not vouches(keys, "DNS:bank.example")
        require(is_limited, "the next authority has other names")
        return "its peers and both clients reach it"


def backup_holds_no_secret():
    secret, heard = secrets.token_hex(), []

    class Shop(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            heard.append((self.path, self.headers["X-Key"], self.headers["Idempotency-Key"]))
            self.send_response_only(204)
            self.end_headers()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Shop) as shop, Site(1, 2) as site:
        threading.Thread(target=shop.serve_forever, daemon=True).start()
        address = f"127.0.0.1:{shop.server_port}"
        bindings = {
            "header": {"http": f"http://{address}", "headers": {"X-Key": secret}},
            "path": {"http": f"http://{address}/{secret}"},
            "query": {"http": f"http://{address}/?key={secret}", "idempotent": True},
            "login": {"http": f"http://ann:{secret}@{address}"},
            "url": {"postgres": f"postgresql://ann:{secret}@{address}/erp"},
            "option": {"postgres": f"postgresql://ann@{address}/erp?password={secret}"},
        }

        def bind():
            for name, binding in bindings.items():
                line = to_lines([binding | {"place": "depot-0"}])
                site.command("resource", "bind", name, "--no-check", stdin=line)

        def take_calls():
            outcome = site.results("b")["a"]
            require(outcome.get("result") == [204] * 4, f"the calls ended as {outcome}")
            return [heard.pop() for _ in list(heard)]

        bind()
        (job := site.folder / "job.py").write_text(CALLER)
        site.launch(job, "b", [{"id": "a", "place": "depot-0", "args": []}])
        site.kill("n0")
        site.heal()
        site.command("backup", backup := site.folder / "backup")
        files = [it.read_bytes() for it in backup.rglob("*") if it.is_file()]
        require(not any(secret.encode() in it for it in files), "the backup has the secret")
        services = json.dumps([name for name, it in bindings.items() if "http" in it])
        site.command("send", "b", "a", services)
        first = take_calls()

        restore(site, backup)
        site.command("send", "b", "a", services)
        wait_until(lambda: "bound again" in site.attempt("stuck", "--older-than=0").stdout, "a wait")
        require(not heard, f"the backup alone made the calls {heard}")
        require(not (site._config / "restore").exists(), "the backup's copy was left behind")
        bind()
        require(take_calls() == first, "the calls had other keys after the restore")
        return "the calls waited for their secrets, and kept their keys"


def removed_machine_gets_no_token():
    heard = []

    class Removed(http.server.BaseHTTPRequestHandler):
        """It says that no node has been removed."""

        def do_GET(self):
            heard.append(self.headers["Authorization"])
            self.send_response_only(200 if self.path == "/removed" else 503)
            self.send_header("Content-Length", "2")
            self.end_headers()
            self.wfile.write(b"[]")

        do_POST = do_GET

    with Site(4, 4) as site:
        shutil.copytree(site._config, old := site.folder / "client")
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(old / "credentials" / "n3.pem")
        port = int(address_of(site, 3).rsplit(":", 1)[1])
        token = site.command("token", "create", "ann").strip()
        idle = [Client(old, token=token) for _ in range(12)]
        for client in idle:
            client.places()
        site.remove_node("n3", is_dead=False)
        time.sleep(LIFETIME_SECONDS)
        server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Removed)
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.handle_error = lambda *_: None  # Clients hang up once enough nodes have answered.
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for stop in (site.pause, site.kill):
            stop(*site.nodes)
            commands = [site.begin("--token", token, *DUMP, old, timeout_s=60) for _ in range(6)]
            clients = idle + [Client(old, token=token) for _ in range(6)]
            calls = [site._pool.submit(client.places) for client in clients]
            time.sleep(7 if stop == site.pause else 2)
            site.heal()
            wait(commands + calls)
            require(not any(heard), "the removed machine was sent the token")
            require(all(call.result() for call in calls), "a client found no place")
            for command in commands:
                succeeded(command.result())
        return "it was sent no token"


def removed_machine_gets_no_older_token():
    """The machine has kept its disk, and is the only one that the client can reach."""
    with Site(4, 1) as site:
        site.heal()
        token = site.command("token", "create", "ann").strip()
        shutil.copytree(site._config, old := site.folder / "client")
        site.kill("n3")
        kept = shutil.copytree(site._data("n3"), site.folder / "kept")
        site.remove_node("n3", is_dead=True)
        site.kill(*site.nodes)
        serving = [binary(), "serve", old, "n3", "--data", kept]
        with subprocess.Popen(serving, stderr=subprocess.DEVNULL) as removed:
            try:
                said = site.attempt("--token", token, *DUMP, old, timeout_s=12).stderr
            finally:
                removed.kill()
        # A node that knows a token says this only in answer to a request that has it.
        require("n3 waits for other nodes" not in said, "the removed machine was sent the token")
        return "it was sent no token"


def lone_node_is_trusted_in_the_end():
    with Site(1, 1) as site:
        site.add_node()
        site.heal()
        token = site.command("token", "create", "ann").strip()
        shutil.copytree(site._config, narrow := site.folder / "client")
        # This client's way to n1 takes connections, and never answers.
        with socket.create_server(("127.0.0.1", 0)) as wall:
            file, address = narrow / "cluster.json", f"127.0.0.1:{wall.getsockname()[1]}"
            file.write_text(file.read_text().replace(address_of(site, 1), address))
            commands = [
                site.begin("--token", token, *words, narrow, timeout_s=60)
                for words in (DUMP, ("console", "--cluster"), ("stuck", "--cluster"))
            ]
            client = Client(narrow, token=token, timeout=60)
            client.table("depot-0", "inventory").get("k")
            time.sleep(2 * LIFETIME_SECONDS)
            started = time.monotonic()
            client.table("depot-0", "inventory").get("k")
            require(time.monotonic() - started < LONE_WAIT_S, "the client waited again")
            for command in commands:
                succeeded(command.result())
        return "both clients were served"


def two_answers_are_enough():
    with Site(5, 1) as site:
        token = site.command("token", "create", "--role", "operator").strip()
        site.heal()
        site.pause("n2", "n3", "n4")
        for word in ("status", "console"):
            site.command("--token", token, word)
        return "`status` and `console` work beside three silent nodes"


def rotation_goes_by_the_live_map():
    with Site(3, 1) as site:
        shutil.copytree(site._config, other := site.folder / "other")
        site.add_node()
        site.heal()
        rotate = ("--cluster", other, "cluster", "rotate-certificates")
        for step in ("begin", "switch"):
            site.command(*rotate, step)
        require((other / "credentials" / "n3.pem").exists(), "n3 has no new certificate")
        refusal = site.attempt(*rotate, "finish").stderr
        require("n3" in refusal, f"`finish` overlooked n3: {refusal}")
        return "a node that was added from another directory counts"


CASES = {
    "lone-node-is-trusted-in-the-end": lone_node_is_trusted_in_the_end,
    "two-answers-are-enough": two_answers_are_enough,
    "rotation-goes-by-the-live-map": rotation_goes_by_the_live_map,
    "new-host-serves-old-clients": new_host_serves_clients_with_the_old_authority,
    "authority-vouches-for-no-other-site": authority_vouches_for_no_other_site,
    "backup-holds-no-secret": backup_holds_no_secret,
    "removed-machine-gets-no-token": removed_machine_gets_no_token,
    "removed-machine-gets-no-older-token": removed_machine_gets_no_older_token,
    "audit-outlasts-a-flood": audit_outlasts_a_flood,
    "reader-gives-up-no-live-launcher": reader_gives_up_no_live_launcher,
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
