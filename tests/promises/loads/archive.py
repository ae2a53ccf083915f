"""One client rewrites and deletes ranges of a table that outgrows the nodes' caches, and many pages of a snapshot."""

import collections
import itertools

from clerks import bulk
from harness import from_lines, to_lines

ROWS = 8_000
ROW_BYTES = 800
LONG_KEY = "-" * 70_000
REBUILDS = ("wipe", "roll back", "node add", "node remove", "node remove (dead)")


def key_of(index):
    """Keys are in the order of their indexes. Some are long, and differ only at their ends."""
    return f"{index // 4:05}{LONG_KEY * (index % 2000 < 4)}{index % 4}"


def row_of(index, version):
    return {"key": key_of(index), "value": bulk(version, index, ROW_BYTES)}


def as_runs(versions):
    """Shortens pairs of an index and a version to [first, count, version]."""
    runs = []
    for index, version in versions:
        if runs and runs[-1][0] + runs[-1][1] == index and runs[-1][2] == version:
            runs[-1][1] += 1
        else:
            runs.append([index, 1, version])
    return runs


def runs_in(text):
    def version_of(row):
        index, version = 4 * int(row["key"][:5]) + int(row["key"][-1]), row["value"][0]
        return index, version if row == row | row_of(index, version) else "damaged"

    return as_runs(map(version_of, from_lines(text)))


def dump(nodes, place):
    args = ["table", "dump", "archive", "--place", place]
    nodes.run("archive", *args, parse=runs_in, place=place)


def keep_running(clerks, stop):
    rng, nodes, places = clerks.rng("archive"), clerks.nodes, clerks.places.lasting[:2]

    def load(place, first, count, version):
        rows = ({"place": place} | row_of(first + each, version) for each in range(count))
        about = {"place": place, "change": [first, count, version]}
        nodes.run("archive", "table", "load", "archive", stdin=to_lines(rows), **about)

    def delete(place, first, count):
        opened = clerks.insist(rng, "session", f"places/{place}/sessions", None, place=place)
        if opened and not opened["code"]:
            body = {
                "operations": [{"delete": {"key": key_of(first + each)}} for each in range(count)],
                "once": {"session": opened["out"][0]["session"], "number": 1},
            }
            path = f"places/{place}/tables/archive"
            if done := clerks.insist(rng, "view", path, body, keep=lambda _: []):
                about = {"status": done["code"] or 0, "change": [first, count, None]}
                nodes.history.write("archive", place=place, err="", **about)

    nodes.run("operate", "table", "create", "archive", parse=str.splitlines)
    for place in places:
        load(place, 0, ROWS, 0)
        clerks.last_looks.append(lambda place=place: dump(nodes, place))
    for version in itertools.count(1):
        if stop.wait(0.5):
            return
        place, count = rng.choice(places), rng.choice([1, 10, 100, 500])
        first = rng.choice([rng.randrange(ROWS - count), rng.randrange(4)])
        if rng.random() < 0.5:
            load(place, first, count, version)
        else:
            delete(place, first, count)
        if version % 5 == 0:
            dump(nodes, place)


def judge(events, check, _timeline):
    def first_of(*kinds):
        times = (fault["t"] for fault in events["fault"] if fault["kind"] in kinds)
        return next(times, float("inf"))

    since = {"store": 0, "rebuilt": first_of(*REBUILDS), "power": first_of("power cut")}
    tables = collections.defaultdict(dict)
    for done in events["archive"]:
        table, where = tables[done["place"]], f"the archive of {done['place']} at {done['t']:.1f}"
        if not check("commands", done["status"] == 0, f"{where}: {done['status']} {done['err']}"):
            return
        if "change" in done:
            first, count, version = done["change"]
            table.update(dict.fromkeys(range(first, first + count), version))
            continue
        right = as_runs(row for row in sorted(table.items()) if row[1] is not None)
        wrong = [pair for pair in itertools.zip_longest(done["out"], right) if pair[0] != pair[1]]
        for promise in (name for name, time in since.items() if time < done["t"]):
            check(promise, not wrong, f"{where} has, and should have: {wrong[:1]}")


def falsehoods(events):
    last = events["archive"][-1]
    yield "store", [(last, "out", [[0, ROWS, 0]])]
    yield "store", [(last, "out", last["out"][::-1])]
    for promise, kind in (("rebuilt", "wipe"), ("power", "power cut")):
        faults = [*events["fault"], {"event": "fault", "kind": kind, "about": [], "t": 0}]
        yield promise, [(last, "out", last["out"][1:]), (events, "fault", faults)]
