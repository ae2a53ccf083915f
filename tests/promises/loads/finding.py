"""Batches of `agents/tourist.py` with labels, which are listed and traced while they run, wait and have ended."""

import fnmatch
import json

import crew
from harness import to_lines
from waves import AGENTS

from . import batches

SOURCE = (AGENTS / "tourist.py").read_text().splitlines()
LINES = [SOURCE.index(f"            travel(place)  # {it}") + 1 for it in ("even", "odd")]
ENDINGS = ["return", "return", "return", "raise", "raise", "wait", "wait", "wait"]
KEPT_VISITS = 128
SLACK_S = 0.02  # Visits are rounded to a millisecond, and a step's clock may run a little ahead.
LAST_LOOKS = 3
CHECKS = ("list", "labels", "history")


class Seeker:
    """Asks about one batch. The operator and the owner `ann` have batches of the same names."""

    def __init__(self, clerks, rng, name, is_anns):
        self.nodes, self.rng, self.name = clerks.nodes, rng, name
        self.token = clerks.waves.owner_token if is_anns else None
        self.key = f"@ann/{name}" if is_anns else name
        self.launches = {}
        for index, ending in enumerate(ENDINGS):
            labels = {"customer": rng.choice(["acme", "Acme", "", "é=" * 85]), "of": self.key}
            route = rng.choices(clerks.places.lasting, k=rng.choice([0, 1, 5, 5, 5, 9, 127, 131]))
            self.launches[f"a{index}"] = {
                "id": f"a{index}",
                "place": rng.choice(clerks.places.open()),
                "args": [route, ending],
                "labels": labels if index else {},
            }

    def run(self, role, *args, **options):
        return self.nodes.run(role, *args, token=self.token, batch=self.key, **options)

    def list(self, **filters):
        flags = [f"--{name}={value}" for name, value in filters.items()]
        return self.run("listed", "list", self.name, "--json", *flags, filters=filters)

    def trace(self, name, **about):
        self.run("traced", "history", self.name, name, "--json", parse=json_line, id=name, **about)

    def look(self):
        """It may be asked at any time."""
        name = self.rng.choice(list(self.launches))
        customer = self.launches["a1"]["labels"]["customer"]
        self.list(**self.rng.choice([{}, {"id": name}, {"label": f"customer={customer}"}]))
        self.trace(name)

    def await_listeners(self, ids):
        """Returns those that wait for a message. The others have ended."""
        listeners = {name for name in ids if self.launches[name]["args"][1] == "wait"}
        while True:
            waiting = {it["id"] for it in self.list(waiting="message")["out"]}
            ended = {it["id"] for it in self.list(status="failed")["out"]}
            if listeners <= waiting | ended or crew.aborted.wait(0.3):
                return waiting

    def follow(self):
        launches = list(self.launches.values())
        self.nodes.history.write("tour", batch=self.key, launches=self.launches)
        batch = batches.Batch(self.nodes, self.name, "tourist.py", launches, token=self.token)
        self.nodes.history.write("toured", batch=self.key, ids=batch.ids)
        if not batch.ids:
            return
        self.look()
        relabelled = self.launches[batch.ids[0]] | {"labels": {"customer": "other"}}
        command = ["launch", AGENTS / "tourist.py", "--batch", self.name, "--as", "relabeller"]
        self.run("relabelled", *command, stdin=to_lines([relabelled]))
        self.run("operate", "close", self.name, parse=str.splitlines)
        for name in self.await_listeners(batch.ids):
            self.trace(name, is_waiting=True)
            self.run("woken", "send", self.name, name, '"woken"', parse=str.splitlines, id=name)
        batch.read("tours", batch=self.key)
        self.look()
        self.list(status=self.rng.choice(["done", "failed", "running,held"]))
        # The operator sees both batches of this name, and the owner only its own.
        pattern = f"*{self.name}"
        self.run("listed", "list", pattern, "--json", filters={}, pattern=pattern)


def json_line(text):
    return [json.loads(text)] if text.strip() else []


def keep_running(clerks, stop):
    rng, seekers = clerks.rng("finding"), []

    def look_again():
        for seeker in rng.sample(seekers, min(len(seekers), LAST_LOOKS)):
            seeker.list()
            seeker.look()

    clerks.last_looks.append(look_again)
    for name in batches.rounds("tour", stop, 0.2):
        for is_anns in (False, True):
            seeker = Seeker(clerks, rng, name, is_anns)
            seeker.follow()
            seekers.append(seeker)
        rng.choice(seekers).look()


class Tours:
    """What was sent, acknowledged and read, by the batch's name for the operator and the launch's id."""

    def __init__(self, events, check, timeline):
        self.check, self.timeline = check, timeline
        self.launches, self.sent_at = {}, {}
        for tour in events["tour"]:
            self.sent_at[tour["batch"]] = tour["t"]
            self.launches |= {(tour["batch"], name): it for name, it in tour["launches"].items()}
        self.known_at = {
            (it["batch"], name): it["t"] for it in events["toured"] for name in it["ids"]
        }
        self.woken = {(it["batch"], it["id"]): it for it in events["woken"]}
        self.outcomes, self.read_at = {}, {}
        for reading in events["tours"]:
            for outcome in reading["out"]:
                key = reading["batch"], outcome["id"]
                self.outcomes[key] = outcome
                self.read_at.setdefault(key, reading["ended"])

    def may_fail(self, done):
        """A search gives up on a silent place, and says so."""
        began, ended = done["began"], done["ended"]
        has_cause = self.timeline.had_fault(began, ended) or self.timeline.may_hide_launches(ended)
        has_cause = has_cause or self.timeline.losses_during(began, ended)
        return done["status"] == 1 and bool(done["err"]) and bool(has_cause)

    def is_harmed(self, key):
        """Whether the loss or the retirement of its first place has ended it."""
        kind = self.outcomes.get(key, {}).get("error", {}).get("type")
        is_gone = self.timeline.may_be_gone(self.launches[key]["place"], self.read_at.get(key, 0))
        return key not in self.outcomes or (kind in ("PlaceLost", "Refused") and is_gone)

    def outcome(self, key, outcome):
        ending = self.launches[key]["args"][1]
        wanted = {"raise": "KeyError", "wait": "woken"}.get(ending, ending)
        is_right = batches.answer(outcome) == wanted or self.is_harmed(key)
        self.check("meaning", is_right, f"{key} ended as {batches.answer(outcome)}")
        self.labels(key, outcome, self.read_at[key])

    def labels(self, key, line, time):
        is_right = line["labels"] == self.launches[key]["labels"]
        is_right |= (
            not line["labels"] and self.timeline.may_hide_launches(time) and self.is_harmed(key)
        )
        self.check("labels", is_right, f"at {time:.1f}, {key} has the labels {line['labels']}")

    def statuses(self, key, done):
        """Those that the launch may have had during the command."""
        last = {self.outcomes[key]["status"]} if key in self.outcomes else {"done", "failed"}
        if key in self.read_at and self.read_at[key] < done["began"]:
            return last
        is_waiting = key in self.woken and done["ended"] < self.woken[key]["began"]
        return {"running"} if is_waiting and not self.is_harmed(key) else {"running"} | last

    def passes(self, key, done):
        """Whether the launch may pass the command's filters, and whether it must."""
        launch, filters, statuses = self.launches[key], done["filters"], self.statuses(key, done)
        is_anns = done["batch"].startswith("@")
        is_shown = fnmatch.fnmatchcase(key[0], done.get("pattern", done["batch"]))
        is_shown &= key[0].startswith("@") or not is_anns
        is_shown &= self.sent_at[key[0]] < done["ended"] and filters.get("id", key[1]) == key[1]
        labels = [f"{name}={value}" for name, value in launch["labels"].items()]
        is_shown &= "label" not in filters or filters["label"] in labels
        wanted = set(filters["status"].split(",")) if "status" in filters else statuses
        may, must = bool(statuses & wanted), statuses <= wanted
        if "waiting" in filters:
            may, must = launch["args"][1] == "wait" and "running" in statuses, False
        return is_shown and may, is_shown and must and self.known_at.get(key, done["ended"]) < done[
            "began"
        ]

    def listing(self, done):
        prefix = "@ann/" * done["batch"].startswith("@")
        keys = [(prefix + line["batch"], line["id"]) for line in done["out"]]
        text = f"{done['args']} for {done['batch']} at {done['ended']:.1f}"
        is_fair = done["status"] == 0 or self.may_fail(done)
        self.check("list", is_fair, f"{text} gave {done['status']}: {done['err']}")
        self.check("list", len(set(keys)) == len(keys), f"{text} repeats a launch: {keys}")
        for key, line in zip(keys, done["out"]):
            is_right = key in self.launches and self.passes(key, done)[0]
            if self.check("list", is_right, f"{text} has {key}"):
                is_right = line["status"] in self.statuses(key, done)
                is_right &= line["place"] == self.launches[key]["place"] or self.is_harmed(key)
                self.check("list", is_right, f"{text} has {line}")
                self.labels(key, line, done["ended"])
        if done["status"] == 0:
            name = done["batch"].removeprefix("@ann/")
            near = [
                (it, each)
                for it in (name, f"@ann/{name}")
                for each in map("a{}".format, range(len(ENDINGS)))
            ]
            missing = [
                it
                for it in near
                if it in self.launches and it not in keys and self.passes(it, done)[1]
            ]
            self.check("list", not missing, f"{text} exited 0 without {missing}")

    def visits(self, done):
        key, text = (
            (done["batch"], done["id"]),
            f"{done['args']} for {done['batch']} at {done['ended']:.1f}",
        )
        if key not in self.known_at:
            return
        is_fair = (done["status"] == 0 and done["out"]) or self.may_fail(done)
        self.check("history", is_fair, f"{text} gave {done['status']}: {done['err']}")
        if done["status"] != 0 or not done["out"]:
            return
        [shown], launch = done["out"], self.launches[key]
        self.labels(key, shown, done["ended"])
        route, visits = launch["args"][0], shown["visits"]
        wanted = [[launch["place"], None]] + [[it, LINES[n % 2]] for n, it in enumerate(route)]
        count = len(visits) + shown["visits_left_out"]
        kept = [*range(count)[:1], *range(count)[1:][1 - KEPT_VISITS :]]
        is_right = count <= len(wanted) and [wanted[it] for it in kept] == [
            [it["place"], it["line"]] for it in visits
        ]
        if not self.is_harmed(key):
            has_arrived = self.read_at[key] < done["began"] or shown["status"] != "running"
            has_arrived |= done.get("is_waiting", False)
            is_right &= shown["complete"] and (count == len(wanted) or not has_arrived)
        if (
            self.check("history", is_right, f"{text} has {shown}, for {wanted}")
            and not self.timeline.has_wrong_clocks
        ):
            spans = [
                list(map(float, it.split())) for it in self.outcomes.get(key, {}).get("output", ())
            ]
            for number, visit in zip(kept[1:], visits[1:]) if not self.is_harmed(key) else ():
                left, arrived = spans[number - 1]
                is_right = left - SLACK_S <= visit["arrived_at"] <= arrived + SLACK_S
                self.check(
                    "history", is_right, f"{text} has {visit}, for a hop from {left} to {arrived}"
                )


def judge(events, check, timeline):
    tours = Tours(events, check, timeline)
    for reading in events["tours"]:
        for name, outcome in batches.outcomes(reading, check):
            tours.outcome((reading["batch"], name), outcome)
    for done in events["relabelled"]:
        text = f"other labels in {done['batch']} gave {done['status']}: {done['err']}"
        check("labels", done["status"] == 1 and not done["out"], text)
    for done in events["listed"]:
        tours.listing(done)
    for done in events["traced"]:
        tours.visits(done)


def falsehoods(events):
    if not events["tour"]:
        return
    whole = next(it for it in events["listed"] if "pattern" in it and it["batch"].startswith("@"))
    line = next(it for it in whole["out"] if it["labels"] and it["status"] == "done")
    yield "list", [(whole, "out", whole["out"][1:])]
    yield "list", [(whole, "out", whole["out"] + whole["out"][:1])]
    yield "list", [(whole, "filters", {"status": "failed"})]
    yield "list", [(whole, "status", 1)]
    yield "list", [(line, "status", "running")]
    yield "labels", [(line, "labels", line["labels"] | {"of": line["batch"]})]
    yield "labels", [(events["tours"][0]["out"][0], "labels", {"customer": "other"})]
    yield "labels", [(events["relabelled"][0], "status", 0)]
    shown = max(
        (it["out"][0] for it in events["traced"] if it.get("is_waiting") and it["out"]),
        key=lambda it: len(it["visits"]),
    )
    last = shown["visits"][-1]
    yield "history", [(shown, "visits", shown["visits"][:-1])]
    yield "history", [(shown, "visits_left_out", shown["visits_left_out"] + 1)]
    yield "history", [(shown, "complete", False)]
    yield "history", [(last, "line", 1)]
    yield "history", [(last, "arrived_at", last["arrived_at"] + 1)]
