"""Batches of `agents/cashier.py` and `agents/prober.py`, whose database crashes now and then."""

import itertools
import json

import crew
from harness import to_lines
from postgres import URL, Postgres

from . import batches

TILLS = 16
WAYS = ["alone", "serializable", "read committed", "read committed", "undone"]
SCHEMA = f"""
create table tills (till int primary key, ticket int not null default 0);
create table sales (till int, ticket int, agent text);
create function litter() returns void language plpgsql
    as 'begin create temp table litter (); set work_mem = 7777; end';
insert into tills select generate_series(0, {TILLS - 1})"""
PROBED = [None, "4MB", "[] 19.90 1 mon", "RuntimeError", "RuntimeError", "42501"]
SALES = "select coalesce(json_agg(json_build_array(till, ticket, agent)), '[]') from sales"


def keep_running(clerks, stop):
    rng, nodes, places = clerks.rng("databases"), clerks.nodes, clerks.places.lasting[:4]
    if not nodes.settings["has_database"]:
        return

    def launch(name):
        stops = [[rng.choice(places), rng.randrange(TILLS), rng.choice(WAYS)] for _ in range(10)]
        return {"id": name, "place": rng.choice(places), "args": [name, stops]}

    def sell():
        for batch in (f"d{number}" for number in itertools.count()):
            if stop.wait(0.1):
                return
            launches = [launch(f"{batch}a{each}") for each in range(16)]
            plans = dict(each["args"] for each in launches)
            batches.Batch(nodes, batch, "cashier.py", launches).read("sold", plans=plans)
            probe = {"id": "a", "place": places[0], "args": [places[1]]}
            batches.Batch(nodes, f"{batch}-probe", "prober.py", [probe]).read("probed")

    with Postgres() as server:
        server.sql(SCHEMA)
        lines = to_lines({"place": each, "postgres": URL, "connections": 4} for each in places)
        nodes.run("extra table", "resource", "bind", "till", stdin=lines, parse=str.splitlines)
        seller, crashes = crew.start(sell), clerks.rng("crashes")
        while not crew.finish([seller], crashes.uniform(4, 12)) and not crew.aborted.is_set():
            if not stop.is_set():
                nodes.history.write("database crash")
                server.crash()
        nodes.history.write("sales", rows=json.loads(server.sql(SALES)))


def judge(events, check, _timeline):
    reported = []
    for reading in events["sold"]:
        for name, outcome in batches.outcomes(reading, check):
            stops, sales = reading["plans"][name], outcome.get("result") or []
            found = [sale[0] for sale in sales], outcome["output"]
            right = [till for _, till, how in stops if how != "undone"], [it[2] for it in stops]
            check("database", found == right, f"{name} ended as {outcome}")
            reported += sales
    for reading in events["probed"]:
        for _, outcome in batches.outcomes(reading, check):
            check("sessions", batches.answer(outcome) == PROBED, f"a probe ended as {outcome}")
    for event in events["sales"]:
        for sale, row in itertools.zip_longest(sorted(reported), sorted(event["rows"])):
            if not check("database", sale == row, f"the database has {row}, and the agents {sale}"):
                break


def falsehoods(events):
    sales, outcome = events["sales"][0], events["sold"][0]["out"][0]
    yield "database", [(sales, "rows", sales["rows"][1:])]
    yield "database", [(sales, "rows", [*sales["rows"], [0, 10**6, outcome["id"]]])]
    yield "database", [(outcome, "output", outcome["output"] * 2)]
    yield "sessions", [(events["probed"][0]["out"][0], "result", ["litter", *PROBED[1:]])]
