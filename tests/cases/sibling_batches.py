#!/usr/bin/env python3
"""Calls with a deadline beside the queue of another batch of the operator's. Arguments name the cases to run."""

import sys
import threading
import time
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import by_id, main, require, to_lines, wait_until
from stage import Stage, run_cases

CALLS = 8
CALLER = """
from waypoint import rebind
def main(path, deadline, calls):
    answers = []
    for _ in range(calls):
        try:
            answers.append(rebind("carrier").get(path, deadline=deadline).status)
        except TimeoutError:
            answers.append("TimeoutError")
    return answers
"""


class Carrier(BaseHTTPRequestHandler):
    """A manifest takes 2.6 s, and a price no time."""

    def do_GET(self):
        self.server.asked.append(self.path)
        time.sleep(2.6 if self.path == "/manifest" else 0)
        self.send_response_only(200)
        self.end_headers()


def beside_a_queue(exports_deadline):
    with ThreadingHTTPServer(("127.0.0.1", 0), Carrier) as carrier, Stage(1, 2) as stage:
        carrier.asked, carrier.handle_error = [], lambda *_: None
        threading.Thread(target=carrier.serve_forever, daemon=True).start()
        binding = {"place": "depot-0", "http": f"http://127.0.0.1:{carrier.server_port}", "rate": 10}
        stage.command("resource", "bind", "carrier", stdin=to_lines([binding]))
        (caller := stage.folder / "caller.py").write_text(CALLER)
        export = {"place": "depot-0", "args": ["/manifest", exports_deadline, 1000]}
        for number in range(60):
            stage.launch(caller, "export", [export | {"id": str(number)}])
        wait_until(lambda: len(carrier.asked) > 60, "the export is under way")
        stage.launch(caller, "quotes", [{"id": "a", "place": "depot-0", "args": ["/price", 3, CALLS]}])
        answers = by_id(stage.command("results", "quotes", "--wait", timeout_s=60))["a"]["result"]
        figure = f"{answers.count(200)} of {CALLS} were answered, and {carrier.asked.count('/price')} sent"
        require(answers == [200] * CALLS, figure)
        return figure


CASES = {
    "same-deadline": partial(beside_a_queue, 3),
    "same-deadline-control": partial(beside_a_queue, 10),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
