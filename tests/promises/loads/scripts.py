"""What a script does with the Python client: it adds, launches twice, reads, and makes mistakes."""

import bisect
import json
import logging
import sys
from pathlib import Path

from history import now
from waves import AGENTS

from . import batches

PACKAGE = Path(__file__).resolve().parents[3] / "python"
VALUE = {"z": 10**30, "a": [1, 1.0, "é"]}
IDS = list("abcdef")
ERRORS = ["UnexpectedCount", "NoSuchTable", "ConditionFailed", "Invalid"]


def keep_running(clerks, stop):
    rng, nodes, places = clerks.rng("scripts"), clerks.nodes, clerks.places.lasting
    sys.path.insert(0, str(PACKAGE))
    from waypoint.client import Client, Error

    def error_of(call, *args, **options):
        try:
            call(*args, **options)
        except Error as error:
            return type(error).__name__

    def script(name, seen):
        table = client.table(rng.choice(places), "manifests")
        seen["sums"] = [table.add(name, 1) for _ in IDS]
        launches = [(it, rng.choice(places), [0, rng.choice(places), VALUE]) for it in IDS]
        for _ in range(2):
            client.launch(AGENTS / "napper.py", name, launches)
        seen["results"] = []
        for outcome in client.results(name):
            bisect.insort(seen["results"], [outcome.id, json.dumps(outcome.result)])
        seen["errors"] = [
            error_of(lambda: list(client.results(name, expect=len(IDS) + 1))),
            error_of(client.table(places[0], "missing").get, name),
            error_of(table.add, name, 1, max=len(IDS)),
            error_of(table.put, name, float("nan")),
        ]

    logging.getLogger("waypoint").addHandler(logging.NullHandler())
    client = Client(nodes._config)
    for name in batches.rounds("script", stop, 1):
        nodes.history.write("side batch", batch=name)
        began, seen = now(), {}
        try:
            script(name, seen)
        except Error as error:
            seen["raised"] = repr(error)
        nodes.history.write("script", batch=name, began=began, seen=seen)


def met_a_loss(seen, right):
    """Once two places are lost together, a batch of that time may refuse launches, and never reads as whole."""
    raised = seen.get("raised", "")
    before = {"sums": right["sums"], "raised": raised}
    if "cannot tell whether they have run already" in raised:
        return seen == before
    if "may be missing" in raised:
        return seen == before | {"results": right["results"]}
    return seen == right | {"errors": ["PlaceLost", *ERRORS[1:]]}


def judge(events, check, timeline):
    results = [[it, json.dumps(VALUE)] for it in IDS]
    right = {"sums": list(range(1, len(IDS) + 1)), "results": results, "errors": ERRORS}
    for event in events["script"]:
        seen, losses = event["seen"], timeline.losses_during(event["began"], event["t"])
        is_excused = any(map(timeline.was_lost_with_another, losses)) and met_a_loss(seen, right)
        check("python", seen == right or is_excused, f"{event['batch']} saw {seen}")


def falsehoods(events):
    seen = events["script"][0]["seen"]
    for part in ("sums", "results", "errors"):
        yield "python", [(seen, part, seen[part][1:])]
