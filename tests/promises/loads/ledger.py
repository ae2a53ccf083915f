"""Crowds of `agents/banker.py` at two places, whose steps must fit one serial order."""

import collections
import graphlib
import itertools

from harness import from_lines, to_lines

from . import batches

BRANCHES = 8
ROWS_EACH = 150
CROWD = 40


def totals_in(text):
    totals = collections.Counter()
    for row in from_lines(text):
        totals[f"{row['place']} {row['key'].partition('/')[0]}"] += row["value"]
    return totals


def keep_running(clerks, stop):
    rng, nodes, places = clerks.rng("ledger"), clerks.nodes, clerks.places.lasting[:2]

    def draw_stop():
        branches, work = rng.sample(range(BRANCHES), 2), rng.choice([0, 0, 0, 1000, 1000, 20_000])
        return [rng.choice([places[0], *places]), *branches, rng.randrange(10**6), work]

    rows = [
        {"place": place, "key": f"{branch}/{row}", "value": 0}
        for place, branch, row in itertools.product(places, range(BRANCHES), range(ROWS_EACH))
    ]
    nodes.run("operate", "table", "create", "accounts", parse=str.splitlines)
    nodes.run("extra table", "table", "load", "accounts", stdin=to_lines(rows))
    clerks.last_looks.append(
        lambda: nodes.run("ledger totals", "table", "dump", "accounts", parse=totals_in)
    )
    for number in itertools.count():
        if stop.wait(0.5):
            return
        plans = {f"l{number}a{each}": [draw_stop() for _ in range(6)] for each in range(CROWD)}
        launches = [
            {"id": name, "place": places[0], "args": [name, stops]} for name, stops in plans.items()
        ]
        batches.Batch(nodes, f"l{number}", "banker.py", launches).read("ledger", plans=plans)


def judge(events, check, _timeline):
    """A branch's total is its version. A step follows those whose writes it saw, and precedes the next."""
    writers, reads, after = {}, [], collections.defaultdict(set)
    for reading in events["ledger"]:
        for name, outcome in batches.outcomes(reading, check):
            check("meaning", outcome["status"] == "done", f"{name}: {outcome.get('error')}")
            stops = zip(reading["plans"][name], outcome.get("result", ()))
            for index, ((place, own, other, *_), (mine, theirs)) in enumerate(stops):
                step, written = (name, index), (f"{place} {own}", mine)
                first = writers.setdefault(written, step)
                check("isolation", first == step, f"{first} and {step} both raised {written}")
                reads += [(step, *written), (step, f"{place} {other}", theirs)]
                after[step].add((name, index - 1))
    for step, branch, total in reads:
        earlier, later = writers.get((branch, total - 1)), writers.get((branch, total))
        if total and check("isolation", earlier, f"{step} saw {total} in {branch}, made by nobody"):
            after[step].add(earlier)
        if later not in (None, step):
            after[later].add(step)
    try:
        graphlib.TopologicalSorter(after).prepare()
    except graphlib.CycleError as error:
        check("isolation", False, f"each of these steps ran before the next: {error.args[1]}")
    counts = collections.Counter(branch for branch, _ in writers)
    for done in events["ledger totals"]:
        is_right = collections.Counter(done["out"]) == counts
        check("isolation", is_right, f"the totals are {done['out']}, after the visits {counts}")


def falsehoods(events):
    outcome, totals = events["ledger"][-1]["out"][0], events["ledger totals"][0]
    *earlier, (mine, theirs) = outcome["result"]
    yield "isolation", [(outcome, "result", [*earlier, [mine - 1, theirs]])]
    yield "isolation", [(outcome, "result", [*earlier, [mine, 0]])]
    yield "isolation", [(totals, "out", totals["out"] | {"depot-0 0": 0})]
