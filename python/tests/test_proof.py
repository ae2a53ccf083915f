"""Neither client sends its token to a machine that has not shown that it knows the token's hash."""

import http.client
import json
import shutil
import ssl
import subprocess
import threading
import time
from contextlib import ExitStack, closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from waypoint.client import Client
from waypoint.client.blake3 import blake3
from waypoint.client.directory import checksum
from waypoint.client.errors import Unauthorized, Unavailable
from waypoint.client.removed import LIFETIME_SECONDS
from waypoint.testing.binary import find_binary
from waypoint.testing.ports import claim_ports


def attempt(directory, *arguments):
    command = [find_binary(), "--cluster", directory, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)


def waypoint(directory, *arguments):
    run = attempt(directory, *arguments)
    assert run.returncode == 0, run.stderr
    return run.stdout.strip()


def description(directory):
    return json.loads((directory / "cluster.json").read_text())


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    with ExitStack() as ports:
        path, port = tmp_path_factory.mktemp("proof") / "cluster", claim_ports(3, ports)
        waypoint(path, "cluster", "up", path, "--nodes", 3, "--places", 1, "--base-port", port)
        yield path
        waypoint(path, "cluster", "down", path)


def ask_n0(directory, path):
    address = description(directory)["map"]["nodes"][0]["http_address"]
    with closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        connection.request("GET", path)
        return connection.getresponse().read()


@contextmanager
def led_to_a_stand_in(directory, folder, answer, holder="n2", version=15):
    """Gives a client's directory whose every node is a stand-in, and the requests that it gets."""
    heard = []

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            heard.append((self.path.split("?")[0], self.headers.get("Authorization")))
            status, body = answer(self.path) if "/proof" in self.path else (503, b"{}")
            status, body = (200, b"[]") if self.path == "/removed" else (status, body)
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(directory / f"credentials/{holder}.pem")
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = tls.wrap_socket(server.socket, True, do_handshake_on_connect=False)
        server.handle_error = lambda *_: None
        stale = description(directory)
        stale["map"]["cluster_version"] = version
        for node in stale["map"]["nodes"]:
            node["http_address"] = f"127.0.0.1:{server.server_address[1]}"
        (folder / "credentials").mkdir()
        shutil.copy(directory / "credentials/ca.pem", folder / "credentials")
        (folder / "cluster.json").write_text(json.dumps(stale | {"checksum": checksum(stale)}))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield heard
        server.shutdown()


def who_sends(folder, token, heard):
    """Whether the command, and whether Python, sends the token."""
    assert attempt(folder, "--token", token, "status").returncode == 1
    by_command = list(heard)
    heard.clear()
    with Client(folder, token=token) as client, pytest.raises(Unavailable):
        client.status()
    assert ("/proof", None) in by_command and ("/proof", None) in heard
    return [any(shown for _, shown in requests) for requests in (by_command, heard)]


def as_release_03(path):
    return 401, b'{"error": {"code": "unauthorized", "message": "no token", "remedy": ""}}'


@pytest.mark.parametrize("holder", ["n0", "n2"])
def test_a_proof_is_good_only_with_the_key_of_the_node_that_gave_it(directory, tmp_path, holder):
    token = waypoint(directory, "token", "create", "ann")

    def pass_on(path):
        return 200, ask_n0(directory, path)

    with led_to_a_stand_in(directory, tmp_path, pass_on, holder) as heard:
        assert who_sends(tmp_path, token, heard) == [holder == "n0"] * 2


@pytest.mark.parametrize(
    ("is_new_token", "version", "is_sent"), [(True, 14, False), (False, 15, False), (False, 14, True)]
)
def test_release_03_is_excused_only_if_both_token_and_map_are_from_its_time(
    directory, tmp_path, is_new_token, version, is_sent
):
    token = waypoint(directory, "token", "create", "ann") if is_new_token else "ann.earlier"
    with led_to_a_stand_in(directory, tmp_path, as_release_03, version=version) as heard:
        assert who_sends(tmp_path, token, heard) == [is_sent] * 2


def test_a_machine_that_has_not_heard_of_a_token_does_not_make_it_wrong(directory, tmp_path):
    token = waypoint(directory, "token", "create", "ann")
    unknown = ask_n0(directory, f"/proof?id={'0' * 64}")
    with led_to_a_stand_in(directory, tmp_path, lambda path: (200, unknown)) as heard:
        assert who_sends(tmp_path, token, heard) == [False, False]
        assert "has not heard of this token" in attempt(tmp_path, "--token", token, "status").stderr


def test_an_idle_client_does_not_rely_on_an_earlier_proof(directory, tmp_path):
    token, answers = waypoint(directory, "token", "create", "ann"), [True]

    def pass_on(path):
        return 200, ask_n0(directory, path) if answers else b"{}"

    with led_to_a_stand_in(directory, tmp_path, pass_on, "n0") as heard:
        client = Client(tmp_path, token=token)
        for is_sent in True, False:
            with pytest.raises(Unavailable):
                client.status()
            assert any(shown for _, shown in heard) == is_sent
            client._nodes.close()
            time.sleep(1.5 * LIFETIME_SECONDS)
            answers.clear()
            heard.clear()


def test_a_new_token_works_at_once_and_a_bad_one_is_explained(directory):
    token = waypoint(directory, "token", "create", "bob")
    with Client(directory, token=token) as client:
        assert client.places() == ["depot-0"]
    waypoint(directory, "--token", token, "batches")
    waypoint(directory, "token", "revoke", "bob")
    for bad, why in (token, "has been revoked"), (token[:-1], "is wrong"):
        assert why in attempt(directory, "--token", bad, "batches").stderr
        with Client(directory, token=bad) as client, pytest.raises(Unauthorized, match=why):
            client.places()


@pytest.mark.parametrize("length", [1, 63, 64, 65, 1024, 1025, 2048, 2049, 3073, 5000])
def test_python_hashes_a_token_of_any_length_as_a_node_does(directory, length):
    token = "".join(chr(ord("a") + at % 23) for at in range(length))
    operator = (directory / "credentials/operator.token").read_text().strip()
    address = description(directory)["map"]["nodes"][0]["http_address"]
    with closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        path, headers = f"/v1/tokens/{blake3(token.encode()).hex()}", {"Authorization": f"Bearer {operator}"}
        connection.request("PUT", path, '{"owner": "eve"}', headers)
        assert connection.getresponse().status == 200
    with Client(directory, token=token) as client:
        assert client.places() == ["depot-0"]
