#!/usr/bin/env python3
"""`history` beside a link that fails in one direction. It needs root, `unshare`, `ip` and `nft`. Arguments name the cases to run."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import main, require, wait_until
from scale import Crowd, enter_namespace, number
from stage import run_cases

PROGRAM = """
from waypoint import rebind, receive, travel
def main(name):
    receive()
    travel("depot-1")
    rebind("inventory").put(name, 1)
"""


def visit_is_shown(is_cut):
    with Crowd(3, 3) as crowd:
        (program := crowd.folder / "job.py").write_text(PROGRAM)
        entries = json.loads((crowd._config / "cluster.json").read_text())["map"]["nodes"]
        for name in "abc":  # A detour ends the chance after a second or so.
            crowd.launch(program, "b", [{"id": name, "place": "depot-0", "args": [name]}])
            wait_until(
                lambda: crowd.command("list", "--waiting", "message", "--json"), "the agent waits"
            )
            source, target = (
                crowd.place_status()[place]["leader"] for place in ("depot-0", "depot-1")
            )
            asked = next(node for node in crowd.nodes if node not in (source, target))
            port = entries[number(source)]["peer_address"].rsplit(":")[-1]
            rules = [
                f"ct mark {number(target) + 1} tcp {side} {port} drop"
                for side in ("dport", "sport")
            ]
            crowd._set_cut("back", rules if is_cut else [])
            crowd.request(source, "POST", f"batches/b/launches/{name}/messages", {"value": 1})
            row = f"places/depot-1/tables/inventory/{name}"
            wait_until(
                lambda asked=asked, row=row: crowd.request(asked, "GET", row) == 1,
                "the agent has written",
            )
            history = crowd.request(asked, "GET", f"batches/b/launches/{name}/history") or {}
            places = [visit["place"] for visit in history.get("visits", [])]
            story = f"after its row at depot-1 was read, the agent's complete history is {places}"
            require("depot-1" in places or not history.get("complete"), story)
            crowd._set_cut("back", [])
            crowd.command("status", "--wait-healthy", timeout_s=60)
        return "each history has the visit, or says that it is incomplete"


CASES = {
    "verdict-is-cut-off": lambda: visit_is_shown(True),
    "no-link-is-cut": lambda: visit_is_shown(False),
}

if __name__ == "__main__":
    enter_namespace()
    main(lambda: run_cases(CASES))
