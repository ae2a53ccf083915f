"""Tokens of each role, and one that expires, try what they may do and what they may not, at any node."""

import json

LIFE_S = 20
GRANTS = {
    "reader": ["ann", "--role", "reader", "--tables", "manifests"],
    "metrics": ["--role", "metrics"],
    "operator": ["--role", "operator"],
    "expiring": ["eve", "--tables", "manifests", "--expires", f"{LIFE_S}s"],
}
TABLE = "places/depot-0/tables/manifests"
# Each request, and who may make it.
REQUESTS = [
    (("GET", f"{TABLE}?limit=1"), ["reader", "operator", "expiring"]),
    (("GET", "places/depot-0/tables/inventory?limit=1"), ["operator"]),
    (("GET", "tokens"), ["operator"]),
    (("PUT", f"{TABLE}/role-WHO", 1), ["operator", "expiring"]),
    (
        ("POST", TABLE, {"operations": [{"add": {"key": "role-WHO", "amount": 1}}]}),
        ["operator", "expiring"],
    ),
    (("DELETE", "batches/of-nobody"), ["operator", "expiring"]),
]
REFUSALS = ("unauthorized", "forbidden")
UNANSWERED = ("silent", "unavailable", "busy")


def keep_running(clerks, stop):
    rng, nodes, grants = clerks.rng("roles"), clerks.nodes, []
    if nodes.settings["nodes"] == 1:
        return  # Its growth replaces every token.
    for who, flags in GRANTS.items():
        done = nodes.insist("grant", "token", "create", *flags, parse=str.split, owner=who)
        grants += [done] * (done["status"] == 0)
    while grants and not stop.wait(0.1):
        grant, (request, allowed) = rng.choice(grants), rng.choice(REQUESTS)
        who, token = grant["owner"], grant["out"][0]
        request = json.loads(json.dumps(request).replace("WHO", who))
        about = {"who": who, "may": who in allowed, "granted": [grant["began"], grant["ended"]]}
        nodes.ask("role", clerks.any_node(rng), *request, token=token, keep=lambda _: [], **about)


def judge(events, check, timeline):
    for asked in events["role"]:
        may = asked["may"]
        if may and asked["who"] == "expiring":
            # An expiry is in whole seconds.
            may = asked["ended"] < asked["granted"][0] + LIFE_S - 1
            has_expired = asked["began"] > asked["granted"][1] + LIFE_S + 1
            if timeline.has_wrong_clocks or not (may or has_expired):
                continue
        is_right = asked["code"] not in REFUSALS if may else asked["code"] in REFUSALS + UNANSWERED
        said = f"{asked['node']} answered {asked['status']} at {asked['ended']:.1f}"
        check("roles", is_right, f"{said} to {asked['method']} {asked['path']} by {asked['who']}")
    for done in events["journal"]:
        written = {"role-reader", "role-metrics"} & dict(done["out"]).keys()
        check("roles", not written, f"{done['place']} has the rows {written}")


def falsehoods(events):
    for who, code in (("reader", "forbidden"), ("expiring", "unauthorized")):
        refused = [it for it in events["role"] if (it["who"], it["code"]) == (who, code)]
        yield "roles", [(refused[-1], "code", None)]
    yield "roles", [(next(it for it in events["role"] if it["may"]), "code", "forbidden")]
