"""Tables that are created, kept at the edge of a size by `agents/tide.py` while their place flushes, and dropped.

A table may be stored in another way once it has some size, and usually passes that only once. So each round has a new one.
"""

import itertools
import json
from decimal import Decimal

from . import batches

LEVELS = [1 << 16, 1 << 18, 1 << 18, 1 << 18, 1 << 18, 1 << 20]
STEPS = 150
KEPT_ONE_IN = 3


def rows_by_place(text):
    places = {}
    for row in (json.loads(line, parse_float=Decimal) for line in text.split("\n") if line):
        if row["key"].startswith("row/"):
            places.setdefault(row["place"], []).append((row["key"], row["value"]))
    return {place: repr(rows) for place, rows in places.items()}


def keep_running(clerks, stop):
    rng, nodes = clerks.rng("tides"), clerks.nodes
    places = clerks.places.lasting[-nodes.settings["tide_places"] :]

    def dump(table, role="tide dump"):
        for place in places:
            args = ["table", "dump", table, "--place", place]
            nodes.run(role, *args, parse=rows_by_place, table=table, place=place)

    for number in itertools.count():
        if stop.wait(0.1):
            return
        table = f"a-tide{number}"
        nodes.run("operate", "table", "create", table, parse=str.splitlines)
        launches = [
            {"id": it, "place": it, "args": [table, rng.getrandbits(32), rng.choice(LEVELS), STEPS]}
            for it in places
        ]
        batches.Batch(nodes, table, "tide.py", launches).read("tide", table=table)
        dump(table)
        if number % KEPT_ONE_IN == 1:
            clerks.last_looks.append(lambda table=table: dump(table))
        else:
            nodes.run("operate", "table", "drop", table, "--force", parse=str.splitlines)
            nodes.run("operate", "table", "create", table, parse=str.splitlines)
            clerks.last_looks.append(lambda table=table: dump(table, "dropped tide"))


def judge(events, check, _timeline):
    mirrors = {}
    for reading in events["tide"]:
        for place, outcome in batches.outcomes(reading, check):
            text = f"{reading['table']} at {place}: {outcome.get('error')}"
            check("tides", outcome["status"] == "done", text)
            mirrors[reading["table"], place] = outcome.get("result")
    for done in events["tide dump"] + events["dropped tide"]:
        is_kept, found = done["role"] == "tide dump", done["out"].get(done["place"])
        right = mirrors.get((done["table"], done["place"])) if is_kept else None
        text = f"{done['args']} gave {done['status']} and {found}, not {right}"
        check("tides", done["status"] == 0 and found == right, text)


def falsehoods(events):
    dump = events["tide dump"][0]
    yield "tides", [(dump, "out", {dump["place"]: dump["out"][dump["place"]].replace("1", "2")})]
    yield "tides", [(events["tide"][0]["out"][0], "status", "failed")]
    yield "tides", [(events["dropped tide"][0], "out", dump["out"])]
