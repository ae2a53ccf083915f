"""Launches of `agents/fanout.py`, with so many agents that they queue and leaders move. Some are large enough for a
log to quote them."""

import crew

from . import batches

MEMBERS = 100
STOPS = 40


def keep_running(clerks, stop):
    places = clerks.places.lasting

    def launch_in_turn(tag):
        rng = clerks.rng(f"fanouts/{tag}")
        for name in batches.rounds(f"fan{tag}-", stop, 0.15):
            # The first places get the most visits, so that the nodes are not equally busy.
            route = [places[min(rng.choices(range(len(places)), k=2))] for _ in range(STOPS)]
            cargoes = [
                rng.randrange(64 << 10, 300 << 10) if rng.random() < 1 / 25 else rng.randrange(4000)
                for _ in range(MEMBERS)
            ]
            launch = {"id": "a", "place": rng.choice(places), "args": [name, route, cargoes]}
            batches.Batch(clerks.nodes, name, "fanout.py", [launch]).read("fanout", route=route)

    clerks.nodes.run("operate", "table", "create", "visits", parse=str.splitlines)
    for thread in [crew.start(launch_in_turn, tag) for tag in range(clerks.settings["fanouts"])]:
        thread.join()


def judge(events, check, _timeline):
    """A step that was lost or repeated shows at the member's next visit to that place."""
    for reading in events["fanout"]:
        name, route = reading["args"][1], reading["route"]
        for _, outcome in batches.outcomes(reading, check):
            counts = outcome.get("result", ())
            is_whole = len(counts) == MEMBERS and not outcome["failures"]
            check("meaning", is_whole, f"{name} ended with {len(counts)}: {outcome.get('error')}")
            for member, found in enumerate(counts):
                own = route[member % STOPS :] + route[: member % STOPS]
                wanted = [own[: step + 1].count(place) for step, place in enumerate(own)]
                check("effects once", found == wanted, f"{name}.{member} counted {found}")


def falsehoods(events):
    outcome = events["fanout"][0]["out"][0]
    first, *others = outcome["result"]
    yield "meaning", [(outcome, "result", outcome["result"][:-1])]
    yield "effects once", [(outcome, "result", [[*first[:-1], first[-1] + 1], *others])]
