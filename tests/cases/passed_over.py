#!/usr/bin/env python3
"""Calls with a deadline beside another owner's queue. Arguments name the cases to run."""

import sys
import threading
import time
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import by_id, main, require, to_lines, wait_until
from stage import Stage, run_cases

EXPORT = """
from waypoint import rebind
def main():
    while True:
        rebind("carrier").get("/manifest")
"""

QUOTE = """
from waypoint import rebind
def main(deadline):
    answers = []
    for _ in range(4):
        try:
            answers.append(rebind("carrier").get("/price", deadline=deadline).status)
        except TimeoutError:
            answers.append("TimeoutError")
    return answers
"""


class Carrier(BaseHTTPRequestHandler):
    """A manifest takes 2 s, and a price no time."""

    def do_GET(self):
        time.sleep(2 if self.path == "/manifest" else 0)
        self.server.answered.append(self.path)
        self.send_response_only(200)
        self.end_headers()


def beside_a_queue(deadline):
    with ThreadingHTTPServer(("127.0.0.1", 0), Carrier) as carrier, Stage(1, 2) as stage:
        carrier.answered = []
        threading.Thread(target=carrier.serve_forever, daemon=True).start()
        binding = {"place": "depot-0", "http": f"http://127.0.0.1:{carrier.server_port}", "rate": 10}
        stage.command("resource", "bind", "carrier", stdin=to_lines([binding]))
        sales = ["--token", stage.command("token", "create", "sales").strip()]
        (export := stage.folder / "export.py").write_text(EXPORT)
        (quote := stage.folder / "quote.py").write_text(QUOTE)
        stage.launch(export, "export", [{"id": str(n), "place": "depot-0", "args": []} for n in range(60)])
        wait_until(lambda: len(carrier.answered) > 5, "the export is under way")
        stage.launch(quote, "quotes", [{"id": "a", "place": "depot-0", "args": [deadline]}], *sales)
        answers = by_id(stage.command("results", "quotes", "--wait", *sales, timeout_s=40))["a"]["result"]
        sent = carrier.answered.count("/price")
        require(answers == [200] * 4, f"the other owner got {answers}, and the service saw {sent} of its calls")
        return answers


CASES = {
    "deadline-beside-a-queue": partial(beside_a_queue, 3),
    "deadline-beside-a-queue-control": partial(beside_a_queue, 30),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
