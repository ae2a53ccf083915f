"""Batches of `agents/chronicler.py`, whose short and long steps must take effect in the order of their `now()`."""

import itertools

from . import batches


def keep_running(clerks, stop):
    rng, nodes, places = clerks.rng("chronicles"), clerks.nodes, clerks.places.lasting[-2:]

    def launch(index):
        stops = [[rng.choice(places), rng.choice([0, 0, 2000, 100_000])] for _ in range(6)]
        return {"id": str(index), "place": places[0], "args": [stops]}

    for name in batches.rounds("chronicle", stop, 1):
        batches.Batch(nodes, name, "chronicler.py", map(launch, range(6))).read("chronicle")


def judge(events, check, timeline):
    entries = []
    for reading in events["chronicle"]:
        for name, outcome in batches.outcomes(reading, check):
            check("meaning", outcome["status"] == "done", f"{name}: {outcome.get('error')}")
            entries += outcome.get("result", ())
    for first, second in itertools.pairwise(sorted(entries)):
        if first[0] == second[0] and not timeline.has_wrong_clocks:
            check("time order", first[2] < second[2], f"{second} took effect after {first}")


def falsehoods(events):
    outcome = events["chronicle"][0]["out"][0]
    backwards = [[place, number, -time] for place, number, time in outcome["result"]]
    yield "time order", [(outcome, "result", backwards)]
