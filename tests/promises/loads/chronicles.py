"""Batches of `agents/chronicler.py` and `agents/auctioneer.py`, whose short and long steps must take effect in the
order of their `now()`.
"""

from . import batches

WORK = [0, 2000, 100_000, 500_000]


def keep_running(clerks, stop):
    rng, nodes, places = clerks.rng("chronicles"), clerks.nodes, clerks.places.lasting[-2:]

    def launch(batch, name, works):
        stops = [[rng.choice(places), work] for work in works]
        return {"id": name, "place": places[0], "args": [batch, name, stops]}

    def auction(name):
        bidders = [[rng.uniform(0.15, 0.3), rng.choice([*WORK, 5_000_000])] for _ in range(6)]
        return {"id": name, "place": rng.choice(places), "args": [0.3, [[0, 0], *bidders]]}

    for batch in batches.rounds("chronicle", stop, 1):
        writers = [launch(batch, name, rng.choices(WORK, k=6)) for name in "abc"]
        counters = [launch(batch, name, [None] * 12) for name in "de"]
        batches.Batch(nodes, batch, "chronicler.py", writers + counters).read("chronicle")
        auctions = [auction(name) for name in "abc"]
        batches.Batch(nodes, f"{batch}-bids", "auctioneer.py", auctions).read("auction")


def judge(events, check, timeline):
    for reading in events["chronicle"]:
        entries = []
        for name, outcome in batches.outcomes(reading, check):
            check("meaning", outcome["status"] == "done", f"{name}: {outcome.get('error')}")
            entries += outcome.get("result", ())
        for place, time, count in entries:
            if count is not None and not timeline.has_wrong_clocks:
                earlier = sum(it[0] == place and it[1] < time and it[2] is None for it in entries)
                text = f"at {time}, {place} showed {count} rows of the {earlier} with earlier times"
                check("time order", count == earlier, text)
    for reading in events["auction"]:
        for name, outcome in batches.outcomes(reading, check):
            check("meaning", outcome["status"] == "done", f"{name}: {outcome.get('error')}")
            if outcome["status"] == "done" and not timeline.has_wrong_clocks:
                deadline, heard, sent = outcome["result"]
                check("time order", heard == sorted(heard), f"bids came in the order {heard}")
                missed = [time for time in sent if time < deadline and time not in heard]
                check("time order", not missed, f"a timeout at {deadline} missed the bids {missed}")


def falsehoods(events):
    outcome = next(it for it in events["chronicle"][0]["out"] if it["id"] == "d")
    *earlier, (place, time, count) = outcome["result"]
    yield "time order", [(outcome, "result", [*earlier, [place, time, count - 1]])]
    outcome = events["auction"][0]["out"][0]
    deadline, heard, sent = outcome["result"]
    yield "time order", [(outcome, "result", [deadline, [deadline, *heard, deadline - 1], sent])]
    yield "time order", [(outcome, "result", [deadline, heard, [*sent, deadline - 1]])]
