"""Batches of `agents/caller.py`, and the service that they call, which records every request."""

import collections
import contextlib
import itertools
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import crew
from harness import to_lines
from secrecy import SERVICE_SECRET

from . import batches

CALLS = [["orders", "post"], ["orders", "post"], ["orders", "get"], ["quotes", "post"]]
AT_MOST_ONCE = CALLS[0]


def start_service(history, rng):
    """It listens inside the run's network namespace, is sometimes slow, and sometimes hangs up."""
    serials = itertools.count(1)

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def handle(self):
            with contextlib.suppress(OSError):
                super().handle()

        def do_GET(self):
            serial, self.close_connection = next(serials), rng.random() < 0.1
            history.write(
                "served",
                method=self.command,
                path=self.path,
                serial=serial,
                key=self.headers["Idempotency-Key"],
                passes=self.headers.get_all("Pass"),
                hangs_up=self.close_connection,
            )
            time.sleep(rng.choice([0, 0, 0.05, 0.5]))
            if not self.close_connection:
                self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n%9d" % serial)

        do_POST = do_GET

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.socket.listen(128)
    crew.start(server.serve_forever)
    return f"http://127.0.0.1:{server.server_port}"


def keep_running(clerks, stop):
    rng, nodes, places = clerks.rng("calls"), clerks.nodes, clerks.places.lasting
    url = start_service(nodes.history, clerks.rng("service"))
    for service in ("orders", "quotes"):
        binding = {"http": f"{url}/{service}/", "idempotent": service == "quotes"}
        lines = to_lines(
            binding | {"place": it, "headers": {"Pass": it, "Secret": SERVICE_SECRET}}
            for it in places
        )
        nodes.run("extra table", "resource", "bind", service, stdin=lines, parse=str.splitlines)
        nodes.history.write("bound", name=service, lines=lines)
    for batch in (f"o{number}" for number in itertools.count()):
        if stop.wait(0.2):
            return
        plans = {
            f"{batch}a{each}": [[rng.choice(places), *rng.choice(CALLS)] for _ in range(6)]
            for each in range(12)
        }
        launches = [
            {"id": name, "place": rng.choice(places), "args": [name, stops]}
            for name, stops in plans.items()
        ]
        about = {"plans": plans, "launched": time.time()}
        batches.Batch(nodes, batch, "caller.py", launches).read("called", **about)


def is_order(served):
    return served["path"].startswith("/orders") and served["method"] == "POST"


def judge(events, check, timeline):
    for restored in events["restored"]:
        paths = [it["path"] for it in events["served"] if it["t"] > restored["t"] and is_order(it)]
        check("outside", len(set(paths)) == len(paths), f"the restored cluster sent {paths}")
    requests, users_of_keys = collections.defaultdict(list), {}
    for served in events["served"]:
        tries = requests[served["path"]]
        if not events["restored"] or served["t"] < events["restored"][0]["t"]:
            tries.append(served)
        elif tries:
            # A restored cluster repeats only what came after its backup, or may be repeated anyway.
            may_repeat = not is_order(served) or tries[0]["t"] > events["restored"][0]["began"]
            is_right = may_repeat and served["key"] == tries[0]["key"]
            check("outside", is_right, f"the restored cluster sent {served} after {tries}")
        if served["key"]:
            user = users_of_keys.setdefault(served["key"], served["path"])
            check("outside", user == served["path"], f"{user} and {served['path']} share a key")
    for reading in events["called"]:
        had_fault = timeline.had_fault(reading["launched"], reading["ended"])
        for name, outcome in batches.outcomes(reading, check):
            check("meaning", outcome["status"] == "done", f"{name}: {outcome.get('error')}")
            stops = zip(reading["plans"][name], outcome.get("result", ()))
            for index, ((place, *call), answer) in enumerate(stops):
                tries = requests[f"/{call[0]}/{name}/{index}"]
                text = f"call {index} of {name}, {call}, gave {answer} after {tries}"
                is_right = answer in [each["serial"] for each in tries]
                if call == AT_MOST_ONCE:
                    may_doubt = had_fault or any(each["hangs_up"] for each in tries)
                    is_right = len(tries) <= 1 and (is_right or (answer is None and may_doubt))
                elif call[1] != "get":
                    is_right &= all(each["key"] == (tries[0]["key"] or "none") for each in tries)
                check("outside", is_right and all(it["passes"] == [place] for it in tries), text)


def falsehoods(events):
    served, outcome = events["served"], events["called"][0]["out"][0]
    yield "outside", [(events, "served", served * 2)]
    yield "outside", [(each, "key", None) for each in served]
    yield "outside", [(served[0], "passes", ["the agent's"])]
    yield "outside", [(outcome, "result", [0] * len(outcome["result"]))]
