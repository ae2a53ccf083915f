"""Shows that the judge can fail: tells one falsehood for each promise, and requires that promise to be found broken."""

import contextlib
import functools
import itertools
import multiprocessing

import judge
import loads
import outages
import secrecy
from verdict import CHECKS, Verdict

WORKERS = 4
_trials = []  # They point into the history, so the workers inherit them instead of getting copies.


def first(items, what):
    for item in items:
        return item
    raise LookupError(f"the history has no {what}; a longer run will have")


class Falsehoods:
    """Each method yields a promise, and the (container, key, value) changes that break it."""

    def __init__(self, events):
        self.events, self.end = events, events["journal"][-1]["ended"]
        self.journals = {done["place"]: done for done in events["journal"]}

    def find(self, kind, wanted=lambda plan, outcome: outcome["status"] == "done"):
        """A reading, an outcome in it, and the report of its main agent."""
        plans = {
            launch["id"]: launch["args"][1]
            for wave in self.events["wave"]
            for launch in wave["launches"]
        }
        return first(
            (
                (reading, outcome, outcome.get("result", {}).get(outcome["id"]))
                for reading in self.events["results"]
                for outcome in reading["out"]
                if outcome["id"] in plans and plans[outcome["id"]]["kind"] == kind
                if not outcome["failures"]
                if outcome["id"] in outcome.get("result", [outcome["id"]])
                and wanted(plans[outcome["id"]], outcome)
            ),
            f"suitable {kind}",
        )

    def adding(self, role, /, **event):
        return [
            (
                self.events,
                role,
                self.events[role] + [{"event": role, "role": role, "t": self.end, **event}],
            )
        ]

    def with_rows(self, place, changes):
        return [
            (
                self.journals[place],
                "out",
                list((dict(self.journals[place]["out"]) | changes).items()),
            )
        ]

    def is_plain(self, _plan, outcome):
        trail = (
            outcome["result"][outcome["id"]]["trail"][:3]
            if outcome["status"] == "done"
            else [[0, 0]]
        )
        return (
            all(entry[0] in self.journals and entry[1] == "t" for entry in trail)
            and trail[0][0] != trail[1][0]
        )

    def about_launches(self):
        reading, outcome, report = self.find("solo", self.is_plain)
        trail, (place, _, ticket, _, left, at) = report["trail"], report["trail"][0]
        rows = dict(self.journals[place]["out"])
        extra = {"ticket": rows["ticket"] + 1, f"t{rows['ticket'] + 1}": rows[f"t{ticket}"]}
        yield "meaning", [(report, "trail", trail[:-1])]
        yield "one copy", self.with_rows(place, extra)
        yield "durable", self.with_rows(place, {f"t{ticket}": None})
        yield (
            "one outcome",
            self.adding("results", **reading | {"out": [outcome | {"dead_letters": 9}]}),
        )
        yield (
            "never lost",
            self.adding("results", **reading | {"began": self.end, "ended": self.end, "out": []}),
        )
        yield "streaming", [(reading, "began", 0), (reading, "out", [])]
        yield "effects once", [(report, "trail", trail[:1] + trail[:-1])]
        yield (
            "program order",
            [(report, "trail", trail[:2] + [[place, "t", 0, 0, at, at]] + trail[3:])],
        )
        yield (
            "refusal",
            [(report, "trail", [[place, "refused", "retired", place, left, at]] + trail[1:])],
        )
        yield (
            "known",
            [(report, "trail", [["depot-0", "refused", "unknown", place, left, at]] + trail[1:])],
        )
        yield "time", [(report, "trail", [trail[0][:5] + [left - 100]] + trail[1:])]
        healed = [(self.events, "episode", []), (self.events, "fault", [])]
        healed += self.adding("calm", t=left / 1000 + 0.1)
        yield "doubt", [(report, "trail", [trail[0][:5] + [left + 11_000]] + trail[1:]), *healed]
        yield "code", [(report, "release", "another")]
        yield "first wins", [(outcome, "result", {"impostor": report})]
        yield "gone", self.adding("place", place=trail[1][0], stage="closed", t=0)
        yield "loss", [(outcome, "failures", [{"error": {"type": "PlaceLost"}}])]
        yield "commands", [(reading, "status", 1)]

    def losing(self, *places):
        lost = [{"event": "place", "place": it, "stage": "losing", "t": 0} for it in places]
        return [(self.events, "place", lost)]

    def about_endings(self):
        def is_cancelled(plan, outcome):
            is_known = all(stop[0] != "newest" for stop in plan["routes"][0])
            return is_known and outcome.get("error", {}).get("type") == "Cancelled"

        outcome = self.find("solo", is_cancelled)[1]
        yield "report", [(outcome, "place", "depot-99")]
        yield "meaning", [(outcome, "failures", [{"error": {"type": "KeyError"}}])]
        race = first((wave["batch"] for wave in self.events["wave"] if wave["rivals"]), "race")
        reading = first((it for it in self.events["results"] if it["batch"] == race), "race")
        lost = {"status": "failed", "error": {"type": "PlaceLost"}, "state": {"frames": [{}]}}
        yield "meaning", [(reading["out"][0], *change) for change in lost.items()]
        raced = {it["id"] for wave in self.events["wave"] for it in wave["rivals"]}
        outcome = self.find("solo", lambda _, it: it["id"] not in raced)[1]
        homes = {it["id"]: it["place"] for wave in self.events["wave"] for it in wave["launches"]}
        changes = [(outcome, *change) for change in lost.items()]
        yield "loss", changes + self.losing(homes[outcome["id"]])
        yield (
            "nothing left",
            [(self.events["last status"][0]["out"][0]["places"][0], "agents", None)],
        )

    def about_losses(self):
        def failing(role, err):
            waves = (it for it in self.events[role] if it["batch"][0] == "w")
            done = first((it for it in waves if it["status"] == 0 and it["args"][0] == role), role)
            return [(done, "status", 1), (done, "err", err)]

        one, two = self.losing("depot-98"), self.losing("depot-98", "depot-99")
        yield "commands", failing("launch", "a place is lost") + one
        yield "commands", failing("results", "a place is lost") + one
        yield "commands", failing("launch", "something else") + two
        yield "commands", failing("cancel", "a place is lost") + two

    def about_agents(self):
        def is_done(wanted):
            return lambda plan, outcome: outcome["status"] == "done" and wanted(plan)

        yield "state", [(self.find("solo", is_done(lambda plan: plan["blocks"]))[2], "weight", 1)]
        yield (
            "library",
            [(self.find("solo", is_done(lambda plan: plan.get("keepsake")))[2], "keepsake", "")],
        )
        yield "binding", [(self.find("nest")[2], "copied", 99)]
        outcome = self.find("solo", is_done(lambda plan: plan["loud"]))[1]
        yield "output", [(outcome, "output", outcome["output"] + outcome["output"][-1:])]
        outcome = self.find(
            "solo", lambda _, outcome: outcome.get("error", {}).get("type") == "ValueError"
        )[1]
        yield "report", [(outcome["state"]["frames"][-1]["variables"], "progress", "1")]
        _, outcome, report = self.find("team")
        heard, ledger = sorted(report["heard"]), outcome["result"][f"{outcome['id']}.ledger"]
        yield "messages", [(report, "heard", [heard[1], heard[0]] + heard[2:])]
        yield "messages", [(report, "heard", heard + heard[-1:])]
        yield "messages", [(self.find("talk")[2], "word", "0")]
        yield "calls", [(ledger, "calls", ledger["calls"] + ledger["calls"][-1:])]
        cancel = first(
            (
                done
                for done in self.events["cancel"]
                if len(done["ids"]) > 1 and done["batch"][0] == "w"
            ),
            "cancelled batch",
        )
        yield "cancel", [(cancel, "ids", []), *self.all_done(cancel["batch"])]
        yield "closed", self.adding("reopen", batch="w0", is_forgotten=True, out=[{"id": "a"}])

    def all_done(self, batch):
        wave = first((wave for wave in self.events["wave"] if wave["batch"] == batch), "wave")
        names = {launch["id"] for launch in wave["launches"]}
        lines = [
            line
            for reading in self.events["results"]
            for line in reading["out"]
            if line["id"] in names
        ]
        changes = [(line, "result", {line["id"]: None}) for line in lines]
        return changes + [
            (line, key, value)
            for line in lines
            for key, value in (("status", "done"), ("failures", []))
        ]

    def about_clients(self):
        read = [asked for asked in self.events["read"] if asked["status"] == 200][-1]
        answers = read["out"][0]
        yield "current", [(answers, "answers", [{"value": 1}, {}, {"value": [["a/0", 1]]}])]
        yield "atomic", [(answers, "answers", answers["answers"][:2] + [{"value": []}])]
        write = first(
            (each for each in self.events["write"] if each["place"] in self.journals), "write"
        )
        yield "write once", self.with_rows(write["place"], {write["marker"]: 2})
        dump = self.events["dump"][-1]
        yield "dumps", [(dump, "out", dump["out"][1:])]
        asked = {
            "node": "n0",
            "owner": "eve",
            "path": "",
            "began": self.end,
            "ended": self.end,
            "code": None,
        }
        revoke = self.adding(
            "revoke", owner="eve", args=[], began=1, ended=1, status=0, err="", out=[]
        )
        faults = [event for event in self.events["fault"] if "n0" not in event["about"]]
        yield "owners", self.adding("token", **asked, status=200, is_allowed=False)
        accepted = revoke + self.adding("token", **asked, status=200, is_allowed=True)
        yield "revoked", accepted + [(self.events, "fault", faults)]
        yield "old disk", accepted + self.adding("fault", kind="wipe", about=["n0"], t=2)

    def errand(self, kind):
        """An outcome of this kind of errand, and the start of its rows' keys."""
        batch = first(
            (each["batch"] for each in self.events["errand"] if each["kind"] == kind), kind
        )
        outcome = first(
            (
                min(done["out"], key=lambda each: each["id"])
                for done in self.events["results"]
                if done["batch"] == batch
            ),
            kind,
        )
        return outcome, f"errand/{outcome['id']}"

    def about_errands(self):
        yield (
            "unwinding",
            self.with_rows("depot-0", {f"{self.errand('unwound')[1]}/main/0/lent": 1}),
        )
        yield (
            "unwinding",
            self.with_rows("depot-0", {f"{self.errand('killed')[1]}/main/1/repaid": 1}),
        )
        for promise, kind, row in (
            ("killed", "killed", "9999"),
            ("cleanup", "tidier", "9999/lent"),
        ):
            yield promise, self.with_rows("depot-0", {f"{self.errand(kind)[1]}b/{row}": 1})
        yield (
            "dropped step",
            self.with_rows("depot-0", {f"{self.errand('stumbler')[1]}/dropped": 1}),
        )
        yield "senders wait", [(self.errand("crowd")[0], "result", None)]
        relay = self.errand("relay")[0]
        yield "causal output", [(relay, "output", ["1", "0", *relay["output"][2:]])]
        yield "causal output", [(relay, "output", relay["output"][1:])]

    def about_refusals(self):
        bid = first((asked for asked in self.events["bid"] if asked["status"] == 412), "lost bid")
        yield "conditions", [(bid, "status", 200)]
        yield "conditions", self.with_rows(bid["place"], {f"bid/{bid['bid'][1]}": 1})
        yield "conditions", self.adding("take", status=200, out=[{"answers": [{"value": -1}]}])
        yield "conflict", [(self.events["repeat"][0], "out", [{"id": "a"}])]
        rival = first((done for done in self.events["launch"] if done.get("is_rival")), "race")
        yield "conflict", [(rival, "is_rival", False)]
        yield "attempts", [(self.events["early results"][0], "status", 0)]
        write = first(
            (
                each
                for each in self.events["write"]
                if each["status"] == 200 and "once" not in each["body"]
            ),
            "write",
        )
        yield "safe retry", [(write, "code", "unavailable")]
        yield "founding", [(self.events["unfounded"][0], "status", 200)]

    def about_restores(self):
        yield "upgrade", self.adding("upgraded", batches=["w0"])
        yield "verify", [(self.events["damaged backup"][0], "status", 0)]
        journal = self.events["restored journal"][0]
        rows = dict(journal["out"])
        yield (
            "backup",
            [(journal, "out", [row for row in journal["out"] if not row[0].startswith("u/")])],
        )
        visit = first((row for row in rows.values() if isinstance(row, str)), "visit")
        twice = {"ticket": rows["ticket"] + 1, f"t{rows['ticket'] + 1}": visit, "a/99": 1}
        yield "backup", [(journal, "out", list((rows | twice).items()))]
        yield "backup", [(self.events["restored still"][-1], "out", [["ticket", 0]])]

    def about_the_cluster(self):
        yield "progress", self.adding("progress", what="settled", holds=False, text="")
        yield "tolerates", self.adding("progress", what="tolerated", holds=False, text="")
        yield "registries", self.adding("progress", what="regional", holds=False, text="")
        yield "zones", self.adding("progress", what="zone", holds=False, text="")
        for what in ("bookmark", "damage", "halt", "mail", "offline"):
            yield what, self.adding("progress", what=what, holds=False, text="")
        yield "stuck disk", self.adding("progress", what="disk", holds=False, text="")
        write = first((it for it in self.events["write"] if it["status"] == 200), "write")
        yield "saved", self.adding("saved", place=write["place"], keys=[])
        declared = {"args": ["place", "declare-lost", "depot-0"], "status": 0, "err": ""}
        yield "serving", self.adding("operate", **declared, began=1, ended=1)
        drop = {"args": ["table", "drop", "t"], "role": "operate", "status": 0, "err": ""}
        drop |= {"event": "command"}
        tried, dropped, failed = (drop | {"began": it, "ended": it} for it in (1, 2, 3))
        failed |= {"status": 2, "err": "there is no table"}
        yield (
            "known",
            [(self.events, "first try", [tried]), (self.events, "operate", [dropped, failed])],
        )
        yield "heals", [(self.events["heal"][0]["out"][0]["places"][0], "replicas", ["n0", "n1"])]
        yield (
            "nothing left",
            [(self.events["last status"][0]["out"][0]["places"][0], "mailboxes", 1)],
        )
        yield "no crash", self.adding("exited", node="n0", status=1, text="")
        yield "status", [(self.events["status"][0], "began", 0)]
        yield "code", [(self.events["release"][0], "fetches", 1000)]


@contextlib.contextmanager
def changed(changes):
    saved = [(container, dict(container)) for container, _, _ in changes]
    for container, key, value in changes:
        container[key] = value
    yield
    for container, contents in saved:
        container.clear()
        container.update(contents)


def judge_load(load, events):
    verdict = Verdict()
    load.judge(events, verdict.check, judge.Timeline(events))
    return verdict


def all_falsehoods(events):
    """Yields each one's check, its changes, the judge that must catch it, and what that finds without it."""
    falsehoods = Falsehoods(events)
    general = itertools.chain(
        falsehoods.about_launches(),
        falsehoods.about_endings(),
        falsehoods.about_losses(),
        falsehoods.about_agents(),
        falsehoods.about_clients(),
        falsehoods.about_errands(),
        falsehoods.about_refusals(),
        falsehoods.about_restores(),
        falsehoods.about_the_cluster(),
        secrecy.falsehoods(events),
    )
    parts = [outages, *loads.ALL]
    of_loads = [(it.falsehoods(events), functools.partial(judge_load, it)) for it in parts]
    for group, verdict_on in [(general, judge.judge), *of_loads]:
        before = verdict_on(events).violations
        for promise, changes in group:
            yield promise, changes, functools.partial(verdict_on, events), before.get(promise, ())


def is_caught(index):
    promise, changes, verdict, before = _trials[index]
    with changed(changes):
        return not set(verdict().violations.get(promise, ())) <= set(before)


def falsify(events):
    """Returns how many falsehoods were told, and the checks whose falsehoods passed or were never told."""
    events["flood"] = []  # They would only make this slow.
    _trials[:] = all_falsehoods(events)
    told = [trial[0] for trial in _trials]
    with multiprocessing.get_context("fork").Pool(WORKERS) as pool:
        caught = pool.map(is_caught, range(len(told)), chunksize=1)
    missed = [promise for promise, was_caught in zip(told, caught) if not was_caught]
    idle = () if events["run"][0].get("has_finding") else loads.finding.CHECKS
    return len(told), missed + [promise for promise in CHECKS if promise not in (*told, *idle)]
