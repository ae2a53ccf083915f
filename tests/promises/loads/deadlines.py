"""Batches of `agents/hurrier.py`, and two carriers with a rate, which record every request."""

import bisect
import collections
import contextlib
import itertools
import socket
import struct
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import crew
from harness import to_lines

from . import batches

CARRIERS = {"plain": False, "keyed": True}
RATE = 10
RETRY_AFTER_S = 1
# The kernel then says when each request arrived, however late this process reads it.
SO_TIMESTAMP = 29
# The agent's clock and the deadline's may be those of two nodes.
CLOCK_MARGIN_S = 0.1


def arrival_time(connection):
    """That of the next request, or `None` if the connection has ended."""
    data, ancillary, *_ = connection.recvmsg(1, socket.CMSG_SPACE(16), socket.MSG_PEEK)
    if not data:
        return None
    seconds, micros = struct.unpack("qq", ancillary[0][2])
    return seconds + micros / 1e6


def start_service(history, rng):
    serials = itertools.count(1)

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def handle(self):
            self.close_connection = False
            with contextlib.suppress(OSError):
                while not self.close_connection and (arrived := arrival_time(self.connection)):
                    self.arrived = arrived
                    self.handle_one_request()

        def do_POST(self):
            serial = None if rng.random() < 0.2 else next(serials)
            self.close_connection = serial is not None and rng.random() < 0.1
            key = self.headers["Idempotency-Key"]
            history.write("carried", path=self.path, key=key, serial=serial, arrived=self.arrived)
            time.sleep(rng.choice([0, 0, 0.05, 0.5]))
            if serial is None:
                head = f"HTTP/1.1 429 Busy\r\nRetry-After: {RETRY_AFTER_S}\r\nContent-Length: 0"
                self.wfile.write(f"{head}\r\n\r\n".encode())
            elif not self.close_connection:
                self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n%9d" % serial)

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
    server.socket.listen(128)
    crew.start(server.serve_forever)
    return f"http://127.0.0.1:{server.server_port}"


def keep_running(clerks, stop):
    rng, nodes, places = clerks.rng("deadlines"), clerks.nodes, clerks.places.lasting
    url, at = start_service(nodes.history, clerks.rng("carriers")), places[0]
    for name, is_keyed in CARRIERS.items():
        binding = {"place": at, "http": f"{url}/{name}/", "idempotent": is_keyed}
        lines = to_lines([binding | {"rate": RATE, "retry_on": [429]}])
        nodes.run("extra table", "resource", "bind", name, stdin=lines, parse=str.splitlines)
    for batch in batches.rounds("h", stop, 0.2):
        plans = {
            f"{batch}a{each}": [
                [rng.choice(list(CARRIERS)), 6 * rng.random() ** 2] for _ in range(4)
            ]
            for each in range(40)
        }
        launches = [
            {"id": name, "place": rng.choice(places), "args": [name, at, calls]}
            for name, calls in plans.items()
        ]
        batches.Batch(nodes, batch, "hurrier.py", launches).read("hurried", plans=plans)


def judge(events, check, timeline):
    requests, arrivals = collections.defaultdict(list), collections.defaultdict(list)
    for each in events["carried"]:
        requests[each["path"]].append(each)
        arrivals[each["path"].split("/")[1]].append(each["arrived"])
    for carrier, times in arrivals.items():
        times.sort()
        most = max(bisect.bisect_left(times, it + 1) - index for index, it in enumerate(times))
        check("outside", most <= RATE, f"{carrier} got {most} requests in a second")
    for reading in events["hurried"]:
        for name, outcome in batches.outcomes(reading, check):
            check("meaning", outcome["status"] == "done", f"{name}: {outcome.get('error')}")
            calls = zip(reading["plans"][name], outcome.get("result", ()))
            for index, ((carrier, deadline), (ending, seconds)) in enumerate(calls):
                tries = requests[f"/{carrier}/{name}/{index}"]
                effects = [each["serial"] for each in tries if each["serial"]]
                if ending == "TimeoutError":
                    is_right = not effects and seconds >= deadline - CLOCK_MARGIN_S
                else:
                    is_right = ending == "InDoubt" or ending in effects
                is_right &= len({each["key"] for each in tries}) <= 1
                is_right &= CARRIERS[carrier] or len(effects) <= 1
                text = f"call {index} of {name} gave {ending} after {seconds} s, and {tries}"
                check("outside", is_right, text)


def falsehoods(events):
    if carried := events["carried"]:
        yield "outside", [(each, "arrived", 0) for each in carried]
        yield "outside", [(each, "key", index) for index, each in enumerate(carried)]
        outcomes = events["hurried"][0]["out"]
        yield "outside", [(each, "result", [["TimeoutError", 9]] * 4) for each in outcomes]
