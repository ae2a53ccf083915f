"""CSV files as spreadsheets save them, which are loaded and dumped. Some have a quote that is never closed."""

import csv
import io

from backups import as_rows

from . import batches

CELLS = [
    "007",
    " padded ",
    'a "b"',
    "a,b;c",
    "two\nlines",
    "Zoë",
    "=1+1",
    "@home",
    "+44 20",
    "it's",
]
ROWS = 8


def keep_running(clerks, stop):
    rng, nodes, place = clerks.rng("sheets"), clerks.nodes, clerks.places.lasting[-1]
    load, dump = ["table", "load", "sheets", "--csv"], ["table", "dump", "sheets", "--place", place]
    nodes.run("operate", "table", "create", "sheets", parse=str.splitlines)
    for _ in batches.rounds("sheet", stop, 2):
        # Keys that differ only by a space must stay apart.
        keys = sorted(f"k{index // 2}" + " " * (index % 2) for index in range(ROWS))
        rows = [[it, {"A note": rng.choice(CELLS), "Qty": rng.getrandbits(70)}] for it in keys]
        writer = csv.writer(text := io.StringIO(), delimiter=rng.choice(",;\t"))
        writer.writerow(["Place", "Key", "A note", "Qty"])
        writer.writerows([place, key, *value.values()] for key, value in rows)
        sheet = rng.choice(["", "\ufeff"]) + text.getvalue()
        nodes.run("extra table", *load, "--numbers", "qty", stdin=sheet)
        nodes.run("open quote", *load, stdin=f'place,key,note\n{place},k0,"5 inch\n{place},k1,a\n')
        nodes.run("sheet", *dump, parse=as_rows, rows=rows)
        nodes.run("cells", *dump, "--csv", parse=lambda it: list(csv.reader(io.StringIO(it))))


def judge(events, check, _timeline):
    for done in events["sheet"]:
        check("sheets", done["out"] == done["rows"], f"{done['rows']} became {done['out']}")
    for done in events["open quote"]:
        is_refused = done["status"] == 2 and "line 2" in done["err"]
        check("sheets", is_refused, f"an open quote gave {done['status']}: {done['err']}")
    for done in events["cells"]:
        formulas = [it for row in done["out"] for it in row if it.startswith(tuple("=+-@"))]
        check("sheets", len(done["out"]) == 1 + ROWS and not formulas, f"a dump is {done['out']}")


def falsehoods(events):
    sheet, cells = events["sheet"][0], events["cells"][0]
    yield "sheets", [(sheet, "out", sheet["out"][::2])]
    yield "sheets", [(events["open quote"][0], "status", 0)]
    yield "sheets", [(cells, "out", [*cells["out"][:-1], ["=1+1"]])]
