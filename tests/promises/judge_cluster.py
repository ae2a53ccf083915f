"""Judges what concerns the cluster as a whole: progress, crashes, the operator's commands, tables and tokens."""

# ruff: noqa: B023 (`check` calls a message's function at once, or never)

import collections
import re

import refusals

NEVER = float("inf")
STATUS_S = 5 + 2  # The check's own processes may have to wait for a core too.


def judge(events, verdict, timeline):
    for part in (
        progress,
        crashes,
        commands,
        tables,
        maps,
        retirements,
        saved_rows,
        declarations,
        founding,
        tokens,
        leftovers,
    ):
        part(events, verdict.check, timeline)
    for done in events["operate"] + events["grant"] + events["revoke"]:
        verdict.totals["fair refusals"] += is_fairly_refused(done, timeline)


def is_fairly_refused(done, timeline):
    if refusals.will_not_grow(done) or (
        refusals.flags_asked_for(done) and "declare-lost" in done["args"]
    ):
        return True
    if refusals.is_called_off(done):
        return timeline.was_any_leaving(done["began"], done["ended"])
    is_refused = any(
        test(done)
        for test in (refusals.flags_asked_for, refusals.is_unconfirmed, refusals.is_in_doubt)
    )
    is_interrupted = done["status"] is None and done.get("dead")
    return bool(is_refused or is_interrupted) and timeline.had_fault(
        done["began"], done["ended"], done.get("dead")
    )


def progress(events, check, _timeline):
    promises = {
        "acts": "commands",
        "whole": "heals",
        "settled": "progress",
        "tolerated": "tolerates",
        "regional": "registries",
        "zone": "zones",
        "offline": "offline",
        "bookmark": "bookmark",
        "disk": "stuck disk",
        "damage": "damage",
        "halt": "halt",
        "mail": "mail",
    }
    for event in events["progress"]:
        check(promises[event["what"]], event["holds"], f"{event['text']} (at {event['t']:.1f})")
    for done in events["status"]:
        seconds = done["ended"] - done["began"]
        check(
            "status", seconds < STATUS_S, f"status took {seconds:.1f} s, from {done['began']:.1f}"
        )


def crashes(events, check, _timeline):
    for _ in events["start"]:
        check("no crash", True, "")
    for event in events["exited"]:
        check(
            "no crash",
            False,
            f"{event['node']} exited {event['status']} by itself: {event['text']}",
        )
    for event in events["alarm"]:
        check("no crash", False, f"{event['node']} logged {event['text']}")
    for event in events["stopped"]:
        # A signal may come before its handler is in place, and another fault may kill the node meanwhile.
        is_clean = event["status"] in (0, -9, -15) or event["is_leaving"]
        check(
            "no crash",
            is_clean,
            f"{event['node']} answered SIGTERM with {event['status']} at {event['t']:.1f}",
        )


def found_nothing_to_drop(done):
    is_gone = done["args"][:2] == ["table", "drop"] and "there is no table" in done["err"]
    return is_gone or (
        done["args"][:2] == ["schedule", "delete"] and "there is no schedule" in done["err"]
    )


def was_dropped_by_a_first_try(done, events):
    """A table may be dropped, created and dropped again, so only this command's own tries count."""
    if not found_nothing_to_drop(done):
        return False

    def earlier(role):
        same = (it for it in events[role] if it["args"] == done["args"])
        return [it for it in same if it["began"] < done["began"]]

    since = max((it["began"] for it in earlier(done["role"])), default=0)
    return any(it["began"] > since and not found_nothing_to_drop(it) for it in earlier("first try"))


def commands(events, check, timeline):
    for role in (
        "operate",
        "capacity",
        "grant",
        "revoke",
        "journal",
        "extra table",
        "dump",
        "load",
    ):
        for done in events[role]:
            places = {key[0] for key in done.get("keys", ())} | {done.get("place")}
            is_excused = role == "load" and any(
                timeline.may_be_gone(place, done["ended"]) for place in places
            )
            is_excused |= "retire" in done["args"] and bool(
                timeline.losses_during(done["began"], done["ended"])
            )
            is_excused |= was_dropped_by_a_first_try(done, events)
            promise = (
                "known" if role == "extra table" or "there is no" in done["err"] else "commands"
            )
            check(
                promise,
                done["status"] == 0 or is_excused or is_fairly_refused(done, timeline),
                f"`{' '.join(done['args'])}` gave {done['status']} at {done['ended']:.1f}: {done['err'][-300:]}",
            )


def tables(events, check, timeline):
    """Loads and dumps came from one thread, so each row has one right version, unless a load failed."""
    possible = collections.defaultdict(lambda: {None})
    for done in sorted(events["load"] + events["dump"], key=lambda done: done["began"]):
        for key in map(tuple, done.get("keys", ())):
            possible[key] = {done["version"]} | (set() if done["status"] == 0 else possible[key])
        if done["role"] == "dump" and done["status"] == 0:
            found = {
                (place, key): version if is_intact else "damaged"
                for place, key, version, is_intact in done["out"]
            }
            check("dumps", len(found) == len(done["out"]), "a dump repeats a row")
            for key in found.keys() | possible.keys():
                is_right = found.get(key) in possible[key] or (
                    key not in found and timeline.may_be_gone(key[0], done["ended"])
                )
                check(
                    "dumps",
                    is_right,
                    lambda: (
                        f"at {done['ended']:.1f}, {key} had version {found.get(key)}, not {possible[key]}"
                    ),
                )


def maps(events, check, _timeline):
    for asked in events["places"]:
        added = {
            event["place"]
            for event in events["place"]
            if event["stage"] == "added" and event["t"] < asked["began"]
        }
        missing = added - set(asked["out"]) if asked["status"] == 200 else None
        check(
            "known",
            not missing,
            f"the current map of {asked['node']} at {asked['ended']:.2f} lacks {missing}",
        )


def retirements(events, check, _timeline):
    confirmed = {asked["place"] for asked in events["late write"] if asked["status"] in (200, 204)}
    for done in events["gentle retire"]:
        is_dropped = done["status"] == 0 and done["place"] in confirmed
        check(
            "durable",
            not is_dropped,
            f"{done['place']} confirmed a write, and retired without --drop-tables",
        )


def saved_rows(events, check, _timeline):
    for event in events["saved"]:
        writes = [it for it in events["write"] if it["place"] == event["place"]]
        missing = {it["marker"] for it in writes if it["status"] == 200} - set(event["keys"])
        check("saved", not missing, f"{event['place']} retired, and its file lacks {missing}")


def declarations(events, check, timeline):
    """Until it has been declared lost, a place serves unless there is a fault."""
    firsts = {}
    for done in (it for it in events["operate"] if "declare-lost" in it["args"]):
        firsts.setdefault(done["args"][2], done)
    for place, done in firsts.items():
        is_right = done["status"] != 0 or timeline.had_fault(done["began"], done["ended"])
        check("serving", is_right, f"{place} served, and was declared lost without --force")


def founding(events, check, _timeline):
    for asked in events["unfounded"]:
        check(
            "founding",
            asked["status"] != 200,
            f"{asked['node']} served at {asked['ended']:.1f}, with no founded disk",
        )


def tokens(events, check, _timeline):
    revokes = {}
    for done in events["revoke"]:
        revokes[done["owner"]] = done | {"began": revokes.get(done["owner"], done)["began"]}
    granted_at = {done["owner"]: done["began"] for done in events["grant"]}
    granted_by = {done["owner"]: done["ended"] for done in events["grant"]}
    growths = [done for done in events["operate"] if done.get("is_alone")]
    spoiled = [event for event in events["fault"] if event["kind"] in ("wipe", "roll back")]
    joined = {
        event["about"][0]: event["t"] for event in events["fault"] if event["kind"] == "node add"
    }
    for event in events["valid token"]:
        check(
            "owners",
            event["code"] is None,
            f"for 10 s, {event['node']} answered a valid token with {event['code']}",
        )
    for asked in events["token"]:
        node, revoke = asked["node"], revokes.get(asked["owner"], {"began": NEVER, "ended": NEVER})
        where = f"{node} at {asked['ended']:.2f}"
        is_replaced = any(
            granted_at.get(asked["owner"], NEVER) < done["ended"] and done["began"] < asked["ended"]
            for done in growths
        )
        if asked["ended"] < revoke["began"] and not is_replaced:
            check(
                "owners",
                asked["code"] != "unauthorized",
                f"{where} refused the valid token of {asked['owner']}",
            )
        is_old = any(
            granted_by.get(asked["owner"], NEVER) < done["began"]
            and done["ended"] < asked["began"]
            and done["status"] == 0
            for done in growths
        )
        # An image of the first machine, asked with a token of its time, is exactly the past.
        if is_old and "first_node_restored" not in events["run"][0]["known_limits"]:
            check("revoked", asked["status"] != 200, f"{where} took a token from before the growth")
        if not asked["is_allowed"]:
            check(
                "owners",
                asked["status"] != 200,
                f"{where} gave {asked['path']} to {asked['owner']}",
            )
        elif asked["began"] > revoke["ended"] and revoke["status"] == 0:
            said = revoke["err"] + " ".join(revoke["out"])
            has_confirmed = (
                node not in re.findall(r"\bn\d+\b", said) and joined.get(node, 0) < revoke["began"]
            )
            was_spoiled = any(
                node in event["about"] and revoke["began"] < event["t"] < asked["ended"]
                for event in spoiled
            )
            if has_confirmed:
                text = f"{where} answered {asked['owner']}, whose token it had refused since {revoke['ended']:.2f}"
                check("old disk" if was_spoiled else "revoked", asked["status"] != 200, text)


def leftovers(events, check, timeline):
    for event in events["release"]:
        check(
            "code",
            event["fetches"] <= event["nodes"] * event["modules"],
            f"a release caused {event['fetches']} fetches",
        )
    for done in events["heal"]:
        status = done["out"][0] if done["status"] == 0 else {"places": [], "nodes": []}
        regions = {node["name"]: node.get("region") for node in status["nodes"]}
        for place in status["places"]:
            if not timeline.may_be_gone(place["name"], done["ended"]):
                is_whole = len(set(place["replicas"])) == min(3, len(regions)) and {
                    regions.get(node, "gone") for node in place["replicas"]
                } == {place.get("region")}
                check(
                    "heals",
                    is_whole,
                    f"at {done['ended']:.1f}, {place['name']} was called healthy on {place['replicas']}",
                )
    capacities = {done["place"]: done["capacity"] for done in events["capacity"]}
    for done in events["last status"]:
        for place in done["out"][0]["places"]:
            nothing = (0, None) if timeline.may_be_gone(place["name"], done["ended"]) else (0,)
            left = {
                field: place[field]
                for field in ("agents", "in_doubt", "mailboxes", "servers", "launches_running")
                if place[field] not in nothing
            }
            check("nothing left", not left, f"{place['name']} still has {left}")
            if place["name"] in capacities:
                check(
                    "write once",
                    place["capacity"] == capacities[place["name"]],
                    f"{place['name']} ends with an old capacity",
                )
