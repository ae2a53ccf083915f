"""Restores a backup that was taken in a storm, and lets its agents finish.

A backup is a state that the cluster could have been in. So what clients had seen before it began, followed by what they
see of the restored cluster, has to be a history that keeps every promise.
"""

import collections
import random
import shutil
import time

import crew
import errands
import harness
from damage import flip_a_byte
from episodes import CALM_S
from harness import from_lines

PREFIX = "restored "


def as_rows(text):
    return [[row["key"], row["value"]] for row in from_lines(text)]


def verify_a_damaged_copy(nodes, folder):
    rng, copy = random.Random(nodes.settings["seed"]), nodes.folder / "damaged"
    shutil.copytree(folder, copy)
    path = rng.choice(sorted(it for it in copy.rglob("*") if it.is_file() and it.stat().st_size))
    flip_a_byte(path, rng)
    nodes.run("damaged backup", "backup", "--verify", copy, parse=str.splitlines, file=path.name)
    shutil.rmtree(copy)


def finish_restored(nodes, backup, events, old_token):
    """Restores `nodes` from `backup`. `events` is the history of the original."""
    verify_a_damaged_copy(nodes, backup["args"][1])
    try:
        nodes.create(backup["args"][1])
    except harness.Failed as error:
        return nodes.history.write("not restored", text=str(error))

    def run(role, *args, **options):
        return nodes.run(PREFIX + role, *args, timeout_s=CALM_S, **options)

    def dump(role):
        for place in nodes.status()["places"]:
            if place["replicas"] and place["name"] not in leaving:
                run(
                    role,
                    "table",
                    "dump",
                    "manifests",
                    "--place",
                    place["name"],
                    parse=as_rows,
                    place=place["name"],
                )

    leaving = {
        event["place"]
        for event in events["place"]
        if event["stage"] in ("closing", "losing") and event["t"] < backup["ended"]
    }
    forgotten = {done["batch"] for done in events["forget"] if done["began"] < backup["ended"] + 1}
    acknowledged = {
        done["batch"]
        for done in events["launch"]
        if done["out"] and done["ended"] < backup["began"]
    }
    nodes.history.write("restored", began=backup["began"], ended=backup["ended"])
    for node in nodes.nodes:
        nodes.ask("stranger", node, "GET", "map", token=old_token, wanted="unauthorized")
    for _ in range(2):
        dump("still")
        time.sleep(1)
    for it in events["bound"]:  # A backup lacks their secrets.
        run("operate", "resource", "bind", it["name"], stdin=it["lines"], parse=str.splitlines)
    run("operate", "cluster", "resume", parse=str.splitlines)
    for side in events["side batch"]:  # Their agents may wait for clients that are gone.
        if side["t"] < backup["ended"]:
            run("close", "cancel", side["batch"], "--kill", parse=str.splitlines)
    for wave in events["wave"] + events["errand"] + events["flood"]:
        batch, fate = wave["batch"], wave.get("fate") or wave.get("kind")
        if wave["t"] < backup["ended"] and fate != "run":
            name = f"@ann/{batch}" if fate == "owner" else batch
            run("close", "close", name, parse=str.splitlines)
            if fate in ("cancel", "cancel some", *errands.CANCELLED):
                ids = [launch["id"] for launch in wave["launches"]]
                run(
                    "cancel" if batch in acknowledged - forgotten else "close",
                    "cancel",
                    name,
                    *["--kill"] * (fate == "killed"),
                    batch=batch,
                    ids=ids,
                )
            if (
                batch in acknowledged - forgotten
                and run("results", "results", name, "--wait", batch=batch)["status"] is None
            ):
                return
    for _ in range(CALM_S):
        if not any(place["agents"] for place in nodes.status()["places"]) or crew.aborted.wait(1):
            break
    dump("journal")


def continued_history(events):
    """The original's history until the backup, and then the restored cluster's."""
    began, ended = events["restored"][0]["began"], events["restored"][0]["ended"]
    joined = collections.defaultdict(list)
    joined["run"] = [events["run"][0] | {"wrong_clocks": True}]  # Its agents have lain still.
    for kind in ("wave", "errand", "flood", "fault"):
        joined[kind] = [event for event in events[kind] if event["t"] < ended]
    joined["place"] = [
        event
        for event in events["place"]
        if event["t"] < (ended if event["stage"].endswith("ing") else began)
    ]
    for role in ("launch", "results", "read"):
        joined[role] = [done for done in events[role] if done["ended"] < began]
    confirmed = {
        asked["marker"]
        for asked in events["write"]
        if asked["status"] == 200 and asked["ended"] < began
    }
    joined["write"] = [asked for asked in events["write"] if asked["marker"] in confirmed]
    joined["cancel"] = list(events["cancel"])
    for role in ("results", "cancel", "journal"):
        joined[role] += [done | {"role": role} for done in events[PREFIX + role]]
    # A new id in a cancelled batch gets a report, and belongs to no wave.
    strays = {line["id"] for done in events["reopen"] for line in done["out"]}
    strays -= {launch["id"] for wave in events["wave"] for launch in wave["launches"]}
    joined["results"] = [
        done | {"out": [line for line in done["out"] if line["id"] not in strays]}
        for done in joined["results"]
    ]
    return joined


def judge(events, check, judge_clients):
    for done in (
        events["verify"]
        + events[PREFIX + "operate"]
        + events[PREFIX + "still"]
        + events[PREFIX + "journal"]
    ):
        check(
            "backup",
            done["status"] == 0,
            f"{done['args']} gave {done['status']}: {harness.last_line(done['err'])}",
        )
    for done in events["damaged backup"]:
        text = f"with {done['file']} damaged, --verify gave {done['status']}: {done['err']}"
        check("verify", done["status"] == 2 and done["file"] in done["err"], text)
    for event in events["not restored"]:
        check("backup", False, event["text"])
    first = {}
    for done in events[PREFIX + "still"]:
        check(
            "backup",
            first.setdefault(done["place"], done["out"]) == done["out"],
            f"agents ran at {done['place']} before `cluster resume`",
        )
    if events["restored"]:
        verdict = judge_clients(continued_history(events))
        for promise in verdict.judged:
            broken = verdict.violations.get(promise)
            check("backup", not broken, f"the restored cluster breaks `{promise}`: {broken}")
