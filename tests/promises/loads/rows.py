"""Loads of one row and dumps of the whole table, many at once, while places come and go."""

import itertools

from . import batches

_serial = itertools.count()


def load(nodes, place):
    key = str(next(_serial))
    line = f'{{"place": "{place}", "key": "{key}", "value": 1}}\n'
    nodes.run("row load", "table", "load", "rows", stdin=line, place=place, key=key)


def dump(nodes):
    nodes.run("row dump", "table", "dump", "rows")


def keep_running(clerks, stop):
    rng, nodes = clerks.rng("rows"), clerks.nodes

    def draw():
        if rng.random() < 1 / 3:
            return load, nodes, clerks.places.draw(rng)
        return dump, nodes

    nodes.run("operate", "table", "create", "rows", parse=str.splitlines)
    clerks.last_looks.append(lambda: dump(nodes))
    batches.keep_starting(draw, stop, gap_s=0.4, at_once_max=20)


def judge(events, check, timeline):
    loads = {(done["place"], done["key"]): done for done in events["row load"]}
    for done in events["row load"] + events["row dump"]:
        check(
            "known" if "no place" in done["err"] else "commands",
            done["status"] == 0 or timeline.may_be_gone(done.get("place"), done["ended"]),
            f"{done['args']} gave {done['status']} at {done['ended']:.1f}: {done['err'][-300:]}",
        )
    for done in (it for it in events["row dump"] if it["status"] == 0):
        found = {(row["place"], row["key"]) for row in done["out"] if row["value"] == 1}
        is_written = len(found) == len(done["out"]) and found <= loads.keys()
        check("dumps", is_written, f"the dump at {done['ended']:.1f} repeats or invents a row")
        due = {
            row
            for row, it in loads.items()
            if it["status"] == 0 and it["ended"] < done["began"]
            if not timeline.may_be_gone(it["place"], done["ended"])
        }
        check("dumps", due <= found, f"the dump at {done['ended']:.1f} lacks {due - found}")


def falsehoods(events):
    last, first = events["row dump"][-1], events["row load"][0]
    yield "dumps", [(last, "out", last["out"][1:])]
    yield "dumps", [(last, "out", last["out"] + last["out"][:1])]
    yield "dumps", [(last, "out", [*last["out"], {"place": "depot-0", "key": "x", "value": 1}])]
    yield "commands", [(last, "status", 1)]
    yield "known", [(first, "status", 2), (first, "err", "there is no place")]
