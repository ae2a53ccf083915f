"""Bad requests and commands, at any node. Each must get its documented refusal, and leave nothing behind."""

import functools
import re
from pathlib import Path

from harness import to_lines
from nodes import Verbatim

from . import batches

API = Path(__file__).resolve().parents[3] / "docs" / "api.md"
TABLE = "places/depot-0/tables/manifests"
PUT = {"put": {"key": "mistake", "value": 1}}
UNANSWERED = ("silent", "unavailable", "busy", "outcome_unknown")
UNREADABLE = ["NaN", "1e999", "1" * 4301, r'"\ud800"', "[" * 999 + "]" * 999]
# The code of each refusal, and the request.
REQUESTS = [
    *[("invalid", "PUT", f"{TABLE}/mistake", Verbatim(text)) for text in UNREADABLE],
    ("invalid", "POST", TABLE, {"operations": [PUT], "colour": 1}),
    ("invalid", "POST", TABLE, {"operations": [PUT, {"paint": {}}]}),
    ("invalid", "POST", f"{TABLE}?colour=1", {"operations": [PUT]}),
    ("invalid", "POST", "batches/veterans/cancel", {"id": "veteransa0"}),
    ("invalid", "PUT", f"tables/{'x' * 257}", None),
    ("no_such_route", "PATCH", f"{TABLE}/mistake", 1),
    ("no_such_table", "PUT", f"{TABLE}s/mistake", 1),
    ("no_such_row", "GET", f"{TABLE}/mistake", None),
]
STRANGERS_REQUESTS = [("PUT", f"{TABLE}/mistake", 1), ("GET", TABLE), ("GET", "map")]
# Each command, and its input.
COMMANDS = [
    (["table", "create", "mistake "], ""),
    (["table", "create", "cafe\u0301"], ""),
    (["place", "add", "\ufeffmistake"], ""),
    (["resource", "bind", "mistake"], '{"place": "depot-0", "http": "http://127.0.0.1:9"}\n{\n'),
]


def keep_running(clerks, stop):
    rng, nodes = clerks.rng("mistakes"), clerks.nodes

    def run(role, *args, **options):
        return nodes.run(role, *args, parse=str.splitlines, **options)

    def load_a_bad_line(name):
        first, last = ({"place": "depot-0", "key": it, "value": 1} for it in (name, "mistake"))
        lines = f"\ufeff{to_lines([first])}\n{{\n{to_lines([last])}"
        run("bad line", "table", "load", "manifests", stdin=lines, key=name)

    def mistype(name):
        """The name must still be free afterwards."""
        done = run("mistyped", rng.choice(["results", "cancel", "close", "forget"]), name)
        if done["status"] == 2:
            launch = {"id": "a", "place": "depot-0", "args": [[]]}
            batch = batches.Batch(nodes, name, "listener.py", [launch])
            batch.read("after a typo")

    for name in batches.rounds("slip", stop, 1):
        for code, *request in rng.sample(REQUESTS, 6):
            nodes.ask("bad request", clerks.any_node(rng), *request, wanted=code)
        request = rng.choice(STRANGERS_REQUESTS)
        nodes.ask("stranger", clerks.any_node(rng), *request, token="guess", wanted="unauthorized")
        args, stdin = rng.choice(COMMANDS)
        run("bad command", *args, stdin=stdin)
        load_a_bad_line(name)
        mistype(name)
    clerks.last_looks.append(lambda: [run("names", it, "list") for it in ("table", "resource")])


@functools.cache
def documented_statuses():
    rows = re.findall(r"^\| `(\w+)` \| (\d{3}) \|", API.read_text(), re.MULTILINE)
    return {code: int(status) for code, status in rows if code != "internal"}


def judge(events, check, timeline):
    for promise, role in (("bad input", "bad request"), ("strangers", "stranger")):
        for asked in events[role]:
            text = f"{asked['method']} {asked['path']} gave {asked['out']}, not {asked['wanted']}"
            check(promise, asked["code"] in (asked["wanted"], *UNANSWERED), text)
    for asked in (it for kind in list(events.values()) for it in kind if "error_fields" in it):
        code = asked.get("was", asked["code"])
        is_right = documented_statuses().get(code) == asked["status"]
        text = f"{asked['path']} gave {asked['status']}, {code} and {asked['error_fields']}"
        check("errors", is_right and {"message", "remedy"} <= set(asked["error_fields"]), text)
    judge_commands(events, check, timeline)


def judge_commands(events, check, timeline):
    def told(done):
        return f"{done['args']} gave {done['status']}: {done['err']}"

    for done in events["bad command"]:
        check("bad input", done["status"] == 2, told(done))
    for done in events["bad line"]:
        check("bad input", done["status"] == 2 and "line 3" in done["err"], told(done))
    for done in events["names"]:
        check("bad input", not re.search("mistake|caf|xxx", str(done["out"])), str(done["out"]))
    for done in (it for it in events["journal"] if it["place"] == "depot-0"):
        keys = dict(done["out"]).keys()
        check("bad input", "mistake" not in keys, "a refused write has applied")
        missing = {it["key"] for it in events["bad line"]} - keys
        check("bad input", not missing, f"the lines before a bad one were not stored: {missing}")
    for done in events["mistyped"]:
        is_in_doubt = "may yet take effect" in done["err"]
        is_excused = is_in_doubt and timeline.had_fault(done["began"], done["ended"])
        # A batch that never existed looks like one whose every trace was at the lost places.
        if named := re.search(r"nothing is known of .* lost with ([^:]*):", done["err"]):
            places = named[1].split(", ")
            is_excused |= all(timeline.when(it, "losing") < done["ended"] for it in places)
        check("no trace", done["status"] == (1 if is_excused else 2), told(done))
    for reading in events["after a typo"]:
        for _, outcome in batches.outcomes(reading, check):
            check("no trace", outcome["status"] == "done", f"{reading['args']} gave {outcome}")


def falsehoods(events):
    refused = next(it for it in events["bad request"] if it["code"] == "invalid")
    journal = next(it for it in events["journal"] if it["place"] == "depot-0")
    yield "bad input", [(refused, "code", None)]
    yield "bad input", [(events["bad command"][0], "status", 0)]
    yield "bad input", [(events["bad line"][0], "err", "line 2")]
    yield "bad input", [(events["names"][0], "out", ["mistake"])]
    yield "bad input", [(journal, "out", [*journal["out"], ["mistake", 1]])]
    yield "bad input", [(journal, "out", [])]
    yield "strangers", [(events["stranger"][0], "code", None)]
    yield "errors", [(refused, "status", 500)]
    yield "errors", [(refused, "error_fields", ["code"])]
    yield "no trace", [(events["mistyped"][0], "status", 0)]
    yield "no trace", [(events["after a typo"][0]["out"][0], "status", "failed")]
