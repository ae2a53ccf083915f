#!/usr/bin/env python3
"""Commands on batches while some nodes are cut off from the others, and clients reach them all.

Arguments, if there are any, name the cases to run. It needs what `scale.py` needs.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))
from harness import AGENTS, main, require, to_lines, wait_until
from outside import Caller
from scale import Crowd, enter_namespace
from stage import run_cases

PLAIN = AGENTS / "clients" / "plain.py"
HOSTS = ",".join(f"{region}=127.0.0.{index + 2}" for index, region in enumerate("aaabbbccc"))
PATIENCE_S = 120


def lost_registries_behind_a_partition():
    """Two nodes of a panel are cut off, and its registries are declared lost. Those nodes then answer for no batch."""
    with Crowd(14, 28) as crowd:
        status = crowd.status()
        pair = status["registries"][0]["replicas"][:2]
        rest = [node for node in crowd.nodes if node not in pair]
        home = next(it["name"] for it in status["places"] if not set(it["replicas"]) & set(pair))
        names = [f"batch-{number}x" for number in range(40)]
        with crowd.cut(pair, rest):
            crowd.pause(*pair)
            for number in range(6):
                crowd.command(
                    "place", "declare-lost", f"@registry-{number}", "--force", timeout_s=PATIENCE_S
                )
            crowd.resume(*pair)
            lists = lambda name: crowd.request(rest[0], "GET", f"batches/{name}/homes") or {}
            batch = wait_until(
                lambda: next((it for it in names if lists(it).get("homes", []) is None), None),
                "a name chooses the panel",
            )
            line = to_lines([{"id": "a", "place": home, "args": []}])
            crowd.command("launch", PLAIN, "--batch", batch, stdin=line, timeout_s=PATIENCE_S)
            for method, route in [
                ("GET", "homes?current=true"),
                ("GET", "results"),
                ("POST", "cancel"),
                ("POST", "close"),
            ]:
                code, text = Caller(crowd, pair[0], 5).ask(method, f"/v1/batches/{batch}/{route}")
                require(
                    code in (None, 503),
                    f"the node that is cut off answered `{route}` with {code}: {text}",
                )
            outcomes = crowd.results(batch, timeout_s=PATIENCE_S)
            require(len(outcomes) == 1, f"the outcomes are {outcomes}")
    return "the old replicas answered for nothing, and the command read the outcome elsewhere"


def most_places_lost_behind_a_partition():
    """All nodes but the metadata group's are cut off, and what they hold is declared lost. They still hear each other."""
    with Crowd(12, 24) as crowd:
        status, kept, rest = crowd.status(), crowd.nodes[:3], crowd.nodes[3:]
        groups = status["places"] + status["registries"]
        lost = [it["name"] for it in groups if len(set(it["replicas"]) & set(rest)) > 1]
        with crowd.cut(kept, rest):
            crowd.pause(*rest)

            def is_counted(name):
                return "counted" in Caller(crowd, "n0", 30).ask("POST", f"/v1/places/{name}/lost", {"force": True})[1]

            def give_up(name):
                wait_until(partial(is_counted, name), f"the loss of {name} is counted", PATIENCE_S)

            with ThreadPoolExecutor(len(lost)) as pool:
                list(pool.map(give_up, lost))
            line = to_lines([{"id": "a", "place": "depot-0", "args": []}])
            names = [f"b{number}" for number in range(2)]
            for name in names:
                crowd.command("launch", PLAIN, "--batch", name, stdin=line, timeout_s=PATIENCE_S)
            crowd.resume(*rest)
            for name in names:
                code, text = Caller(crowd, rest[4], 5).ask("GET", f"/v1/batches/{name}/homes?current=true")
                require(code in (None, 503), f"a node that is cut off says of a batch with a launch: {text}")
    return f"the old replicas of {len(lost)} places answered for nothing"


def repeats_beside_a_cut_off_region():
    """Each `launch` stops at a bad line, and is repeated while a region that it does not need is cut off."""
    with Crowd(9, 9, "--hosts", HOSTS) as crowd, ThreadPoolExecutor(4) as pool:
        good = to_lines([{"id": "a", "place": "depot-0", "args": []}])
        launch = lambda name, lines: crowd.attempt(
            "launch", PLAIN, "--batch", name, stdin=lines, timeout_s=PATIENCE_S
        )
        names = [f"b{number}" for number in range(48)]
        require(
            all(launch(name, good + "bad\n").returncode == 2 for name in names),
            "a bad line was taken",
        )
        with crowd.cut(crowd.nodes[6:], crowd.nodes[:6]):
            serves = lambda: "homes" in (crowd.request("n0", "GET", "batches/b0/homes") or {})
            wait_until(serves, "the registries serve without the region", PATIENCE_S)
            doubts = [
                it.stderr
                for it in pool.map(lambda name: launch(name, good), names)
                if "did not say" in it.stderr
            ]
    require(not doubts, f"{len(doubts)} of {len(names)} repeats did not count: {doubts[:1]}")
    return f"all {len(names)} repeats counted"


CASES = {
    "lost-registries-behind-a-partition": lost_registries_behind_a_partition,
    "most-places-lost-behind-a-partition": most_places_lost_behind_a_partition,
    "repeats-beside-a-cut-off-region": repeats_beside_a_cut_off_region,
}

if __name__ == "__main__":
    enter_namespace()
    main(lambda: run_cases(CASES))
