"""Batches of `agents/riddle.py`, with the answers that the documents give, and of `agents/pupil.py`, with CPython's."""

import json

from agents.lessons import LESSONS

from . import batches

# Each riddle's check, and its result or the type of its error.
ANSWERS = {
    "refusals": ("permanent", ["too_large", True, "too_large", True, 17]),
    "lending": ("lending", ["back", 2, True]),
    "values": ("results", {"price": 10**30 + 1, "day": "2024-02-29", "colour": "red"}),
    "timeouts": ("timeouts", ["sent", "TimeoutError", True]),
    "deadlocks": ("no hang", ["Deadlock", "Deadlock"]),
    "orphans": ("no hang", "Unsupported"),
    "sandbox": ("sandbox", "Unsupported"),
    "loops": ("loops", [["a", 1], ["c", 2], ["d", 1]]),
    "sums": ("tides", "12345678901234568.89"),
}


def keep_running(clerks, stop):
    rng, nodes, places = clerks.rng("riddles"), clerks.nodes, clerks.places.lasting
    # `now()` is not judged while clocks are wrong.
    kinds = [it for it in ANSWERS if it != "timeouts" or not nodes.settings["wrong_clocks"]]
    for name in batches.rounds("riddle", stop, 2):
        launches = [
            {"id": it, "place": rng.choice(places), "args": [name + it, it, rng.sample(places, 2)]}
            for it in kinds
        ]
        riddles = batches.Batch(nodes, name, "riddle.py", launches)
        routes = {it: rng.choices(places, k=8) for it in LESSONS}
        launches = [{"id": it, "place": places[0], "args": [it, routes[it]]} for it in LESSONS]
        batches.Batch(nodes, f"{name}-lessons", "pupil.py", launches).read("lessons", routes=routes)
        riddles.read("riddles")


def judge(events, check, _timeline):
    for reading in events["riddles"]:
        for kind, outcome in batches.outcomes(reading, check):
            promise, right = ANSWERS[kind]
            check(promise, batches.answer(outcome) == right, f"{kind} ended as {outcome}")
    for reading in events["lessons"]:
        for lesson, outcome in batches.outcomes(reading, check):
            right = json.loads(json.dumps(LESSONS[lesson](list(reading["routes"][lesson]).pop)))
            check("cpython", batches.answer(outcome) == right, f"{outcome}, and not {right}")


def falsehoods(events):
    for outcome in events["riddles"][0]["out"]:
        wrong = [(outcome, "status", "done"), (outcome, "result", "another")]
        yield ANSWERS[outcome["id"]][0], wrong
    for outcome in events["lessons"][0]["out"]:
        yield "cpython", [(outcome, "result", outcome["result"][1:])]
