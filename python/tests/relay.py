"""A network between the clients and the nodes, in which a test can hold a request back."""

import http.client
import json
import shutil
import ssl
import subprocess
import threading
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from waypoint.client import Client
from waypoint.client.directory import checksum


def api(cluster, method, path, body=b"", headers=()):
    """One plain request of the operator's. Returns its status, its headers and its body."""
    node = json.loads((cluster.directory / "cluster.json").read_text())["map"]["nodes"][0]
    token = (cluster.directory / "credentials/operator.token").read_text().strip()
    with closing(http.client.HTTPConnection(node["http_address"], timeout=60)) as connection:
        connection.request(method, path, body, dict(headers) or {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        return response.status, response.getheaders(), response.read()


class Relay(ThreadingHTTPServer):
    def __init__(self, cluster, directory):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.cluster, self.directory = cluster, directory
        self.wanted = self.held = None
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(cluster.directory / "credentials/n0.pem")
        self.socket = tls.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        description = json.loads((cluster.directory / "cluster.json").read_text())
        for node in description["map"]["nodes"]:
            node["http_address"] = f"127.0.0.1:{self.server_address[1]}"
        # Or the clients would learn the nodes' own addresses.
        description["map"]["version"] = 1 << 60
        description["checksum"] = checksum(description)
        shutil.copytree(cluster.directory / "credentials", directory / "credentials")
        (directory / "cluster.json").write_text(json.dumps(description))
        self.client = Client(directory, timeout=120)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def command(self, *arguments):
        line = [self.cluster.binary, "--cluster", self.directory, *arguments]
        return subprocess.run(line, capture_output=True, text=True, check=False)

    def hold(self, method, part_of_path):
        """The next such request gets no answer, and reaches a node only at `deliver`."""
        self.wanted = method, part_of_path

    def deliver(self):
        """A node that is held up for a moment does nothing, which would hide a bug."""
        while b'"unavailable"' in api(self.cluster, *self.held)[2]:
            pass

    def handle_error(self, request, client_address):
        """Clients hang up whenever they like."""


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def forward(self):
        relay, body = self.server, self.rfile.read(int(self.headers.get("Content-Length", 0)))
        request = self.command, self.path, body, self.headers.items()
        if relay.wanted and self.command == relay.wanted[0] and relay.wanted[1] in self.path:
            relay.wanted, relay.held, self.close_connection = None, request, True
            return
        status, headers, body = api(relay.cluster, *request)
        self.send_response_only(status)
        for name, value in headers:
            if name.startswith("waypoint"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_POST = do_DELETE = forward
