"""Held agents of `agents/debtor.py` get a late copy of a retry, code that renames their state, and a cancellation."""

import crew
from harness import to_lines
from waves import AGENTS

from . import batches

STOPS = 3


def keep_running(clerks, stop):
    rng, nodes, places = clerks.rng("repairs"), clerks.nodes, clerks.places.lasting
    renamed = nodes.folder / "renamed.py"
    renamed.write_text((AGENTS / "debtor.py").read_text().replace("total", "tally"))

    def retry(name):
        while asked := clerks.insist(rng, "view", f"batches/{name}/retry", {"once": 1}):
            if asked["code"] or "error" not in asked["out"][-1] or crew.aborted.wait(0.1):
                return

    for name in batches.rounds("debt", stop, 1):
        gate, route = f"gate/{name}", rng.choices(places, k=STOPS)
        launches = [
            {"id": it, "place": rng.choice(places), "args": [name + it, gate, route]}
            for it in ("renamed", "cancelled")
        ]
        batch = batches.Batch(nodes, name, "debtor.py", launches, "--on-failure", "hold")
        if not batch.ids:
            continue
        batch.read("still held")
        retry(name)
        batch.read("still held")
        row = {"place": route[-1], "key": gate, "value": 1}
        nodes.run("extra table", "table", "load", "manifests", stdin=to_lines([row]))
        retry(name)
        nodes.run("view", "retry", name, "--dry-run", parse=str.splitlines)
        batch.read("still held")
        done = nodes.run("view", "retry", name, "renamed", "--code", renamed, parse=str.splitlines)
        batch.read("view")
        nodes.run("operate", "cancel", name, parse=str.splitlines)
        batch.read("repaired", was_accepted=done["status"] == 0)


def judge(events, check, _timeline):
    for reading in events["still held"]:
        for name, outcome in batches.outcomes(reading, check):
            text = f"{name} of {reading['args'][1]} is {outcome['status']}, though nobody let it on"
            check("retry once", outcome["status"] == "held", text)
    for reading in events["repaired"]:
        for name, outcome in batches.outcomes(reading, check):
            found = [batches.answer(outcome), outcome["output"]]
            text = f"{name} of {reading['args'][1]} ended with {found}"
            if name == "renamed" and reading["was_accepted"]:
                check("new code", found == [STOPS, []], text)
            else:
                check("cleanup", found == ["Cancelled", ["owes 0"]], text)


def falsehoods(events):
    reading = events["repaired"][0]
    outcomes = {outcome["id"]: outcome for outcome in reading["out"]}
    yield "retry once", [(events["still held"][-1]["out"][0], "status", "done")]
    yield "cleanup", [(outcomes["cancelled"], "output", [])]
    reset = [
        (outcomes["renamed"], *it) for it in (("status", "done"), ("result", 0), ("output", []))
    ]
    yield "new code", [(reading, "was_accepted", True), *reset]
