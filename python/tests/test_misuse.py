"""What a script may do around the client: fork, raise in a callback, or show its variables."""

import multiprocessing
import subprocess
import sys
import threading
from concurrent.futures import Future

import pytest

from waypoint.client import NoSuchTable, Program, Unavailable, tables

NOTHING = Program.from_source("def main(): pass")


def in_time(call, *arguments, **keywords):
    """Turns a hang into a failure."""
    future = Future()

    def run():
        try:
            future.set_result(call(*arguments, **keywords))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return future.result(timeout=30)


@pytest.mark.parametrize("error", [NoSuchTable, Unavailable, ZeroDivisionError])
def test_an_error_in_a_callback_is_the_callers_own(cluster, error):
    def record(id):
        raise error("in the callback")

    with pytest.raises(error, match="in the callback"):
        in_time(cluster.client.launch, NOTHING, "b", [("a", "depot-0")], on_acknowledged=record)


def test_forked_processes_share_no_session_and_no_connection(cluster, monkeypatch):
    # However slow the fork is, the parent's session is fresh.
    monkeypatch.setattr(tables, "SESSION_IDLE_SECONDS_MAX", 600)
    table = cluster.client.table("depot-1", "inventory")
    table.put("sum", 0)

    def work(name):
        for number in range(50):
            table.add("sum", 1)
            table.put(name, [name, number])
            assert table.get(name) == [name, number]

    forking = multiprocessing.get_context("fork")
    children = [forking.Process(target=work, args=(name,), daemon=True) for name in "abc"]
    for child in children:
        child.start()
    work("parent")
    for child in children:
        child.join()
    assert [child.exitcode for child in children] == [0, 0, 0]
    assert table.get("sum") == 200


def test_forked_processes_get_the_results_of_their_own_runs(cluster):
    echo = Program.from_source("def main(x): return x")

    def work(number):
        assert cluster.run(echo, number) == number

    for number in range(2):
        child = multiprocessing.get_context("fork").Process(target=work, args=(number,), daemon=True)
        child.start()
        child.join()
        assert child.exitcode == 0
    work(2)


INTERRUPTED_TEST = """
import http.client
from waypoint.client import Client

def test_it(monkeypatch):
    if {}:
        monkeypatch.setattr("waypoint.client.removed.Removals.check", lambda *arguments: None)
        monkeypatch.setattr("waypoint.client.nodes.Nodes._examine", lambda *arguments: None)
    # As when Ctrl-C, or a plugin that limits a test's time, strikes during a request.
    monkeypatch.setattr(http.client.HTTPConnection, "{}", lambda *arguments: 1 / 0)
    Client().places()
"""


@pytest.mark.parametrize("method", ["send", "getresponse"])
@pytest.mark.parametrize("is_cleared", [False, True], ids=["in the roll call", "with the token"])
def test_a_traceback_with_variables_does_not_show_the_token(cluster, tmp_path, method, is_cleared):
    (tmp_path / "test_it.py").write_text(INTERRUPTED_TEST.format(is_cleared, method))
    line = [sys.executable, "-m", "pytest", "-vv", "--showlocals", "--full-trace", tmp_path]
    report = subprocess.run(line, capture_output=True, text=True).stdout
    token = (cluster.directory / "credentials/operator.token").read_text().strip()
    assert "ZeroDivisionError" in report and "Waypoint-Cluster" in report
    assert token not in report


FORKING_BESIDE_A_CALL = """
import os, signal, ssl, threading, time
from waypoint.client import Client

# It stands for a lock of OpenSSL's, which another thread holds for a moment.
lock, is_held = threading.Lock(), threading.Event()
def locked(self, *arguments, real=getattr(ssl.{0}, "{1}"), **keywords):
    with lock:
        if not is_held.is_set():
            is_held.set()
            time.sleep(0.3)
        return real(self, *arguments, **keywords)
ssl.{0}.{1} = locked

table = Client().table("depot-0", "inventory")
threading.Thread(target=table.add, args=("count", 1)).start()
is_held.wait()
if child := os.fork():
    print(os.waitpid(child, 0)[1])
else:
    signal.alarm(20)
    table.add("count", 1)
    os._exit(0)
"""


@pytest.mark.parametrize(
    "method", ["SSLContext.load_verify_locations", "SSLSocket.do_handshake", "SSLSocket.recv_into"]
)
def test_a_process_that_is_forked_beside_a_threads_call_can_use_the_client(cluster, method):
    script = FORKING_BESIDE_A_CALL.format(*method.split("."))
    assert subprocess.check_output([sys.executable, "-c", script]) == b"0\n"


FORKING_AS_A_THREAD_ENDS = """
import ctypes, os, threading, time
from waypoint.client import Client

# It stands for the lock that OpenSSL takes as a thread ends, when Python is done with the thread.
libc, lock = ctypes.CDLL(None), ctypes.create_string_buffer(128)
farewells = [
    (libc.pthread_mutex_lock, lock),
    (libc.usleep, ctypes.c_void_p(500_000)),
    (libc.pthread_mutex_unlock, lock),
]

def work():
    Client().table("depot-0", "inventory").add("count", 1)
    for function, argument in farewells:
        libc.pthread_key_create(ctypes.byref(key := ctypes.c_uint()), function)
        libc.pthread_setspecific(key, argument)

(thread := threading.Thread(target=work)).start()
thread.join()
time.sleep(0.1)
if child := os.fork():
    print(os.waitpid(child, 0)[1])
else:
    os._exit(libc.pthread_mutex_trylock(lock))
"""


def test_a_process_that_is_forked_as_a_thread_ends_inherits_no_lock_of_it(cluster):
    assert subprocess.check_output([sys.executable, "-c", FORKING_AS_A_THREAD_ENDS]) == b"0\n"
