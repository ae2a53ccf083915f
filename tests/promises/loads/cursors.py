"""Outcomes that are read as they come, with a cursor that goes from node to node. Then their batch is counted."""

from zlib import crc32

import crew

from . import batches

SIZE = 10


def checksum(ids):
    return crc32("".join(f"{it}\n" for it in ids).encode())


def keep_running(clerks, stop):
    rng, nodes, places = clerks.rng("cursors"), clerks.nodes, clerks.places.lasting

    def pages(role, name, home, ids):
        cursor = {"home": home, "from": len(ids), "era": 0, "checksum": checksum(ids)}
        body = {"cursors": [cursor], "until": rng.choice(["now", "ended"])}
        return nodes.ask(role, clerks.any_node(rng), "POST", f"batches/{name}/pages", body)

    def follow(name, home):
        ids = []
        while not crew.aborted.wait(0.1):
            asked = pages("pages", name, home, ids)
            for page in asked["out"] if asked["status"] == 200 else ():
                ids += [outcome["id"] for outcome in page["outcomes"]]
                is_last = page["finished"] and asked["body"]["until"] == "ended"
                if (is_last and "error" not in page) or "stale_cursor" in errors_in(asked):
                    return ids
        return ids

    def count(name):
        def keep(lines):
            return [it | {"batches": it.get("batches", [])[:1]} for it in lines]

        path = f"batches?after={name.removesuffix('-a')}"
        return clerks.insist(rng, "view", path, None, method="GET", keep=keep, timeout_s=5)

    for name in (f"{it}-a" for it in batches.rounds("paged", stop, 1)):
        home = rng.choice(places)
        launches = [
            {"id": str(it), "place": home, "args": [rng.random(), rng.choice(places), it]}
            for it in range(SIZE)
        ]
        if acknowledged := batches.Batch(nodes, name, "napper.py", launches).ids:
            ids = follow(name, home)
            pages("stale pages", name, home, ["another"])
            [counts] = count(name)["out"]
            nodes.history.write("paged", batch=name, ids=ids, wanted=acknowledged, counts=counts)


def errors_in(asked):
    return {page["error"]["code"] for page in asked["out"] if "error" in page}


def judge(events, check, _timeline):
    for asked in events["pages"]:
        check("cursors", "stale_cursor" not in errors_in(asked), f"{asked['body']} is called stale")
    for asked in events["stale pages"]:
        check("cursors", asked["code"] or errors_in(asked), f"a stale cursor got {asked['out']}")
    for event in events["paged"]:
        name, ids, counts = event["batch"], event["ids"], event["counts"]
        is_whole = len(set(ids)) == len(ids) and set(event["wanted"]) <= set(ids)
        check("cursors", is_whole, f"the pages of {name} had {ids}")
        if "error" not in counts:
            found = [[it["running"], it["done"], it["failed"]] for it in counts["batches"]]
            is_right = found == [[0, len(ids), 0]] and not counts["unreachable"]
            check("counts", is_right, f"{name} had ended, and was counted as {counts}")


def falsehoods(events):
    event = next(it for it in events["paged"] if "error" not in it["counts"])
    stale = events["stale pages"][0]
    yield "cursors", [(event, "ids", event["ids"][1:])]
    yield "cursors", [(event, "ids", event["ids"] * 2)]
    yield "cursors", [(events["pages"][0], "out", [{"error": {"code": "stale_cursor"}}])]
    yield "cursors", [(stale, "code", None), (stale, "out", [])]
    yield "counts", [(event["counts"]["batches"][0], "running", 1)]
    yield "counts", [(event["counts"], "unreachable", ["depot-0"])]
