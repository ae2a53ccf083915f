"""Messages from outside, and agents' calls on HTTP services."""

import json
import ssl
import subprocess
import threading
import time

import pytest
from support import ROOT, command
from waypoint.client import (
    Client,
    Forbidden,
    Invalid,
    LaunchEnded,
    LaunchFailed,
    Program,
    ResourceUnusable,
)
from waypoint.client.route import Route

PREAMBLE = """
from waypoint import *
r = rebind("r")
def error(f, *args, **keywords):
    try:
        f(*args, **keywords)
    except Exception as error:
        return f"{type(error).__name__}: {error}"
"""


def program(source):
    return Program.from_source(PREAMBLE + source)


def test_the_example_waits_for_its_approval(cluster):
    ledger = cluster.service("ledger", lambda request: (201, {}))
    run = cluster.start(ROOT / "examples/approval.py", "bolts", 500)
    run.send({"approved": True})
    assert run.result() == "corrected, and the ledger answered 201"
    assert [it.json() for it in ledger.requests] == [{"at": "depot-0", "sku": "bolts", "by": 500}]
    with pytest.raises(LaunchEnded):
        run.send(None)


def test_each_method_carries_what_it_was_given(cluster):
    def echo(it):
        kind = it.headers["Content-Type"]
        return 302, [it.method, it.path, it.params, it.content.decode(), kind, it.headers["X-A"]]

    cluster.service("r", echo, headers={"X-A": "bound"})
    source = """
def main():
    pinned = resource("r", decimals=True)
    travel("depot-1")
    all = [
        r.get("/é ü", params={"q": "a&b=c", "none": None}, headers={"x-a": "own"}),
        r.post("a", json={"price": 1.5}),
        r.put("/a?x=1", data={"f": "1 2"}, params=[("y", 2)]),
        r.patch("", data=b"raw"),
        r.delete("/a"),
        pinned.get("/a"),
    ]
    assert all[0].headers["Content-type"] == "application/json" and all[0].status == 302
    return [response.json() for response in all]
"""
    form = "application/x-www-form-urlencoded"
    assert cluster.run(program(source)) == [
        ["GET", "/%C3%A9%20%C3%BC", {"q": "a&b=c"}, "", None, "bound"],
        ["POST", "/a", {}, '{"price":1.5}', "application/json", "bound"],
        ["PUT", "/a", {"x": "1", "y": "2"}, "f=1%202", form, "bound"],
        ["PATCH", "/", {}, "raw", None, "bound"],
        ["DELETE", "/a", {}, "", None, "bound"],
        ["GET", "/a", {}, "", None, "bound"],
    ]


def test_an_agent_reaches_only_the_url_that_was_bound(cluster):
    service, other = cluster.service("r"), cluster.service("other")
    cluster.client.bind("r", "depot-0", http=service.url + "/v1/")
    source = """
def main(other):
    paths = ["../admin", "/%2e%2e/admin", "a/..\\\\..\\\\b", other, other.removeprefix("http:")]
    headers = [{"Host": "other"}, {"X": "a\\r\\nY: b"}, {"Content-Length": "0"}]
    errors = [error(r.get, it) for it in paths] + [error(r.get, "a", headers=it) for it in headers]
    r.get("@" + other.removeprefix("http://"))
    errors += [error(r.add, "a", 1), error(rebind("inventory").post, "a")]
    return [it.partition(":")[0] for it in errors + [error(rebind("none").post, "a")]]
"""
    expected = ["ValueError"] * 8 + ["TypeError"] * 2 + ["NoSuchResource"]
    assert cluster.run(program(source), other.url) == expected
    assert [it.path[:5] for it in service.requests + other.requests] == ["/v1/@"]


def test_a_call_that_never_ends_or_is_too_large_says_so_and_holds_up_no_other(cluster):
    over = threading.Event()
    service = cluster.service("r", lambda it: over.wait() if it.path == "/hang" else bytes(17 << 20))
    cluster.service("quick")
    hung = cluster.start(program("def main(): return r.get('/hang', timeout=0.2).status"))
    source = """
def main():
    return error(r.post, "/hang", timeout=0.5), error(r.post, "/large"), rebind("quick").get("").status
"""
    hang, large, quick = cluster.run(program(source))
    assert hang.startswith("InDoubt") and "timed out" in hang
    assert large.startswith("ValueError") and "16 MiB" in large and quick == 200
    [group] = [it for it in cluster.client.stuck(0)["groups"] if it["wait"]["cause"] == "outside"]
    assert group["wait"]["resource"] == "r" and "timed out" in group["advice"]
    over.set()
    assert hung.result() == 200
    assert [it.path for it in service.requests if it.method == "POST"] == ["/hang", "/large"]


def test_a_secret_is_shown_nowhere_and_can_be_rotated_under_a_waiting_call(cluster):
    dead, service = cluster.service("dead"), cluster.service("live")
    dead.close()
    url = dead.url.replace("//", "//user:SECRET@") + "/SECRET?key=SECRET"
    with pytest.raises(ResourceUnusable, match="refused") as refused:
        cluster.client.bind("r", "depot-0", http=url)
    with pytest.raises(Invalid) as malformed:
        cluster.client.bind("r", "depot-0", http=url, headers="SECRET")
    cluster.client.bind("r", "depot-0", http=url, headers={"X-Key": "SECRET"}, check=False)
    run = cluster.start(program("def main(): return r.post('/a').status"))
    while not any(it["trouble"] for it in cluster.client.resources()):
        time.sleep(0.02)
    shown = [cluster.client.resources(), cluster.client.stuck(0), run.inspect()]
    logs = [it.read_text() for it in cluster.directory.parent.rglob("*.log")]
    assert "SECRET" not in json.dumps([shown, logs, str(refused.value), str(malformed.value)])
    cluster.client.bind("r", "depot-0", http=service.url, headers={"X-Key": "new"})
    assert run.result() == 200
    assert [it.headers["X-Key"] for it in service.requests] == ["new"]


def test_a_token_grants_resources_as_it_grants_tables(cluster):
    cluster.service("r")
    hidden = cluster.service("hidden")
    with Client(token=command(cluster, "token", "create", "ada", "--tables", "r").strip()) as ada:
        source = program("def main(): r.post(''); rebind('hidden').post('')")
        ada.launch(source, "b", [("a", "depot-0", [])])
        with pytest.raises(LaunchFailed, match="no resource named 'hidden'"):
            ada.outcome("b", "a").check()
        assert {(it["name"], it["http"]) for it in ada.resources()} == {("r", "")}
        with pytest.raises(Forbidden):
            ada.bind("r", "depot-0", http=hidden.url)
    assert hidden.requests == []


def test_a_certificate_must_be_trusted(cluster, tmp_path):
    key, certificate = tmp_path / "key.pem", tmp_path / "certificate.pem"
    line = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=test"]
    line += ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
    subprocess.run([*line, "-keyout", key, "-out", certificate], check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    service = cluster.service("plain")
    accept = service.get_request
    service.get_request = lambda: (context.wrap_socket(accept()[0], server_side=True), None)
    url = service.url.replace("http:", "https:")
    with pytest.raises(ResourceUnusable, match="certificate"):
        cluster.client.bind("r", "depot-0", http=url)
    cluster.client.bind("r", "depot-0", http=url, ca=certificate.read_text())
    assert cluster.run(program("def main(): return r.post('').status")) == 200


def test_a_late_copy_of_a_request_does_not_replace_a_later_binding(cluster, monkeypatch):
    old, new = cluster.service("old", lambda _: "old"), cluster.service("new", lambda _: "new")
    sent, call = [], Route.call

    def record(route, request):
        sent.append((route, request))
        return call(route, request)

    with monkeypatch.context() as patch:
        patch.setattr(Route, "call", record)
        cluster.client.unbind("r", "depot-0")
        cluster.client.bind("r", "depot-0", http=old.url)
    cluster.client.bind("r", "depot-0", http=new.url)
    for route, request in sent:
        call(route, request)
    assert cluster.run(program("def main(): return r.post('/pay').text")) == "new"
