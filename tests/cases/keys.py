#!/usr/bin/env python3
"""Idempotency keys in a cluster that is restored from a backup. Arguments name the cases to run."""

import json
import shutil
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require, succeeded, to_lines, waypoint
from stage import Stage, run_cases

CLERK = """
from waypoint import rebind, receive
def main():
    return rebind("ledger").post("/orders", json=receive()).status
"""


class Ledger(BaseHTTPRequestHandler):
    """Books the first order of each key, and refuses another order with that key."""

    def do_POST(self):
        order = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        booked = self.server.orders.setdefault(self.headers["Idempotency-Key"], order)
        self.send_response_only(201 if booked == order else 422)
        self.end_headers()


def start_from(stage, backup):
    stage.kill(*stage.nodes)
    for folder in [stage._config, *stage.folder.glob("n*.data"), *stage.folder.glob("n*.config")]:
        shutil.rmtree(folder)
    options = ["--from", backup, "--nodes", len(stage.nodes), "--base-port", stage._base_port]
    succeeded(waypoint("cluster", "restore", stage._config, *options))
    stage.restart(*stage.nodes)


def restore(stage, backup):
    start_from(stage, backup)
    resumed = stage.attempt("cluster", "resume", timeout_s=40)
    succeeded(resumed)
    require("another body" in resumed.stderr, f"`cluster resume` does not warn of the keys: {resumed.stderr}")


def another_order_after_a_restore():
    with ThreadingHTTPServer(("127.0.0.1", 0), Ledger) as ledger, Stage(1, 2) as stage:
        ledger.orders = {}
        threading.Thread(target=ledger.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{ledger.server_port}"
        binding = {"place": "depot-0", "http": url, "idempotent": True}
        stage.command("resource", "bind", "ledger", stdin=to_lines([binding]))
        (clerk := stage.folder / "clerk.py").write_text(CLERK)
        stage.launch(clerk, "orders", [{"id": "a", "place": "depot-0", "args": []}])
        stage.command("backup", stage.folder / "backup", timeout_s=40)

        def answer_to(order):
            stage.command("send", "orders", "a", json.dumps(order))
            return stage.results("orders")["a"].get("result")

        for order, status in [("bolts", 201), ("bolts", 201), ("nuts", 422)]:
            if ledger.orders:
                restore(stage, stage.folder / "backup")
            answer = answer_to(order)
            require(answer == status, f"the agent got {answer} for {order}")
        require(list(ledger.orders.values()) == ["bolts"], "a repeated call had a new key")
        return f"the ledger has {list(ledger.orders.values())}"


CASES = {"another-order-after-a-restore": another_order_after_a_restore}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
