"""Crowds of `agents/runner.py` that keep to the places of one node, until the cluster moves replicas off it."""

import collections
import itertools

import crew
import oracle

from . import batches

CROWDS_AT_ONCE = 3
STOPS = 100


def keep_running(clerks, stop):
    nodes = clerks.nodes
    if not nodes.settings["crowd_size"]:
        return

    def layout():
        return {place["name"]: place["replicas"] for place in nodes.status()["places"]}

    before = layout()
    places = [it for it in clerks.places.lasting if before[it] == before["depot-0"]]
    clerks.last_looks.append(lambda: nodes.history.write("layout", before=before, after=layout()))

    def keep_launching(tag):
        rng = clerks.rng(f"crowds/{tag}")
        for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            batch = f"crowd{tag}-{number}"
            numbers = rng.sample(range(1 << 31), nodes.settings["crowd_size"])
            launches = [
                {"id": str(it), "place": rng.choice(places), "args": [batch, it, STOPS, 99, places]}
                for it in numbers
            ]
            launched = batches.Batch(nodes, batch, "runner.py", launches)
            launched.read("crowd", batch=batch, places=places)

    for launcher in [crew.start(keep_launching, tag) for tag in range(CROWDS_AT_ONCE)]:
        launcher.join()


def judge(events, check, _timeline):
    journals = {done["place"]: dict(done["out"]) for done in events["journal"]}
    for reading in events["crowd"]:
        batch, sums = reading["batch"], collections.Counter()
        for name, outcome in batches.outcomes(reading, check):
            right = oracle.runner(int(name), STOPS, reading["places"], sums)
            check("spreading", outcome.get("result") == right, f"{batch}/{name} gave {outcome}")
        for place in sums.keys() & journals.keys():
            total = journals[place].get(f"sum/{batch}")
            check("spreading", total == sums[place], f"{batch} added {total} at {place}")
    for layout in events["layout"]:
        check("spreading", layout["before"] != layout["after"], "no replica has moved")


def falsehoods(events):
    yield "spreading", [(events, "layout", [{"event": "", "before": {}, "after": {}}])]
    crowd = {"event": "", "batch": "", "places": ["a"], "ids": ["1"], "err": ""}
    yield "spreading", [(events, "crowd", [crowd | {"out": [{"id": "1", "result": 0}]}])]
