"""Values that are sent, one after another, to a travelling `agents/listener.py`."""

import itertools
import json

from nodes import NEVER

from . import batches


def keep_running(clerks, stop):
    rng, nodes, places = clerks.rng("sends"), clerks.nodes, clerks.places

    def send(role, name, value):
        nodes.run(role, "send", name, name, json.dumps(value), parse=str.splitlines, batch=name)

    def post_twice(name, number, value):
        path, once = f"batches/{name}/launches/{name}/messages", {"sender": "s", "number": number}
        for _ in range(2):
            clerks.insist(rng, "view", path, {"value": value, "once": once})

    for name in (f"s{number}" for number in itertools.count()):
        if stop.wait(0.5):
            return
        # Equal values must not be taken for repeats.
        values = [{"n": index // 2, "text": "é" * rng.choice([0, 0, 2000])} for index in range(12)]
        # A home that retires must hand on what it knows of the sends.
        may_lose = any(act.startswith("lose") for act in nodes.settings["acts"])
        home = rng.choice(places.lasting if may_lose else places.open())
        launch = {"id": name, "place": home, "args": [rng.choices(places.lasting, k=len(values))]}
        batch = batches.Batch(nodes, name, "listener.py", [launch])
        if batch.ids:
            for number, value in enumerate(values):
                # The growth of a lone node may refuse a command after a try that took effect, and only a request can be repeated.
                may_grow = nodes.settings["nodes"] == 1 and nodes.growth[1] == NEVER
                if number % 3 and not may_grow:
                    send("send", name, value)
                else:
                    post_twice(name, number, value)
            batch.read("heard", values=values, home=home)
            send("late send", name, 0)


def judge(events, check, timeline):
    refused = set()
    for reading in events["heard"]:
        for name, outcome in batches.outcomes(reading, check):
            is_refused = outcome.get("error", {}).get("type") == "Refused"
            if is_refused and timeline.may_be_gone(reading["home"], reading["ended"]):
                refused.add(name)
                continue
            is_right = outcome.get("result") == reading["values"] and not outcome["dead_letters"]
            check("sends", is_right, f"{name} ended as {outcome}")
    for role, status in (("send", 0), ("late send", 1)):
        for done in events[role]:
            text = f"a {role} to {done['batch']} gave {done['status']}: {done['err']}"
            check("sends", done["status"] == status or done["batch"] in refused, text)


def falsehoods(events):
    outcome = events["heard"][0]["out"][0]
    yield "sends", [(outcome, "result", outcome["result"][::-1])]
    yield "sends", [(outcome, "dead_letters", 1)]
    yield "sends", [(events["late send"][0], "status", 0)]
