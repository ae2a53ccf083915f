"""A removed machine keeps its certificate, and must be shown no token."""

import json
import shutil
import ssl
import subprocess
import threading
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from waypoint.client import Client
from waypoint.testing.binary import find_binary
from waypoint.testing.ports import claim_ports


def waypoint(*arguments):
    command = [find_binary(), *map(str, arguments)]
    run = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert run.returncode == 0, run.stderr
    return run.stdout + run.stderr


@pytest.fixture
def directory(tmp_path):
    with ExitStack() as ports:
        path, port = tmp_path / "cluster", claim_ports(4, ports)
        waypoint("cluster", "up", path, "--nodes", 4, "--places", 3, "--base-port", port)
        yield path
        waypoint("cluster", "down", path)


@contextmanager
def listening_as_n0(directory):
    """Gives the `Authorization` header of each request, or `None` where there was none."""
    heard = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            heard.append(self.headers.get("Authorization"))
            self.send_error(503)

        do_POST = do_PUT = do_DELETE = do_GET

    nodes = json.loads((directory / "cluster.json").read_text())["map"]["nodes"]
    host, port = nodes[0]["http_address"].split(":")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(directory / "credentials/n0.pem")
    with ThreadingHTTPServer((host, int(port)), Handler) as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield heard
        server.shutdown()


def test_no_client_shows_its_token_to_a_removed_node(directory, tmp_path):
    stale = tmp_path / "stale"
    shutil.copytree(directory / "credentials", stale / "credentials")
    shutil.copy(directory / "cluster.json", stale)
    waypoint("--cluster", directory, "node", "remove", "n0")
    waypoint("cluster", "down", directory)
    waypoint("cluster", "up", directory)
    commands = ["status", "console", "batches", "table dump inventory", "night --agents 5"]
    with listening_as_n0(stale) as heard:
        for each in (directory, stale):
            for command in commands:
                waypoint("--cluster", each, *command.split())
            for _ in range(8):
                with Client(each) as client:
                    client.status()
    assert set(heard) == {None}


def test_cluster_up_counts_the_places_that_serve_now(directory):
    for name in ("Leeds", "York"):
        waypoint("--cluster", directory, "place", "add", name)
    waypoint("--cluster", directory, "place", "retire", "depot-0")
    assert "serving 4 places" in waypoint("cluster", "up", directory)


def test_the_earlier_authority_serves_for_a_new_loopback_host(directory, tmp_path):
    stale = tmp_path / "stale"
    shutil.copytree(directory / "credentials", stale / "credentials")
    with ExitStack() as ports:
        port = claim_ports(1, ports)
        waypoint("--cluster", directory, "node", "add", "--host", "127.0.0.2", "--port", port)
        shutil.copy(directory / "cluster.json", stale)
        with Client(stale) as client:
            nodes = client._nodes
            assert len(nodes.ask(nodes.map_cache.nodes[4], "/v1/map", 15)["nodes"]) == 5
