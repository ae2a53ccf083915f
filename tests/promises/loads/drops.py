"""Tables that are dropped beside running steps, and copies of a drop or a creation that arrive late."""

import time

from backups import as_rows
from harness import to_lines

from . import batches


def keep_running(clerks, stop):
    rng, nodes, place = clerks.rng("drops"), clerks.nodes, clerks.places.lasting[1]

    def change(*args):
        nodes.run("operate", "table", *args, parse=str.splitlines)

    def dump(role, table):
        return nodes.run(role, "table", "dump", table, "--place", place, parse=as_rows)

    def hold_back(method, table, query=""):
        """Returns a function that delivers a request of this moment."""
        asked = clerks.insist(rng, "view", f"tables/{table}/generation", None, method="GET")
        headers = {"Waypoint-Generation": str(asked["out"][0].get("generation"))}
        path = f"tables/{table}{query}"
        return lambda: clerks.insist(rng, "view", path, None, method=method, headers=headers)

    def drop_beside_steps(table):
        change("create", table)
        launch = {"id": "a", "place": place, "args": [table]}
        batch = batches.Batch(nodes, table, "mover.py", [launch])
        time.sleep(rng.choice([0, 0, 0.1, 0.3]))
        status = nodes.run("gentle drop", "table", "drop", table, parse=str.splitlines)["status"]
        reading = batch.read("view")
        rows = dump("view", table)["out"]
        nodes.history.write("moved", reading=reading, status=status, rows=rows, table=table)

    def reload(table):
        change("create", table)
        late_drop = hold_back("DELETE", table, "?force=true")
        change("drop", table, "--force")
        late_creation = hold_back("PUT", table)
        change("create", table)
        row = {"place": place, "key": "reloaded", "value": 1}
        nodes.run("extra table", "table", "load", table, stdin=to_lines([row]))
        late_drop()
        dump("reloaded", table)
        change("drop", table, "--force")
        late_creation()
        dump("dropped", table)

    for table in batches.rounds("dropped", stop, 2):
        drop_beside_steps(table)
        reload(table)


def judge(events, check, _timeline):
    for event in events["moved"]:
        for _, outcome in batches.outcomes(event["reading"], check):
            found = [batches.answer(outcome), event["rows"]]
            is_kept = found == ["stored", [["moved", 1]]] and event["status"] != 0
            text = f"the drop of {event['table']} gave {event['status']}, and the agent and rows {found}"
            check("drops", is_kept or found == ["no table", []], text)
    for done in events["reloaded"]:
        text = f"after a late drop, {done['args']} gave {done['out']}: {done['err']}"
        check("late copies", done["out"] == [["reloaded", 1]], text)
    for done in events["dropped"]:
        text = f"after a late creation, {done['args']} gave {done['status']}: {done['err']}"
        check("late copies", done["status"] == 2, text)


def falsehoods(events):
    event = events["moved"][0]
    outcome = event["reading"]["out"][0]
    stored = [(outcome, "result", "stored")]
    yield "drops", [*stored, (event, "rows", [])]
    yield "drops", [*stored, (event, "rows", [["moved", 1]]), (event, "status", 0)]
    yield "late copies", [(events["reloaded"][0], "out", [])]
    yield "late copies", [(events["dropped"][0], "status", 0)]
