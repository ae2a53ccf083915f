"""Judges the outcomes and the rows of `agents/errand.py`."""

import collections

from judge_launches import kind_of


def judge(launches):
    timeline, rows = launches.timeline, collections.defaultdict(dict)
    for journal in launches.tickets.journals.values():
        for key, count in journal.items():
            if key.startswith("errand/"):
                _, name, rest = key.split("/", 2)
                rows[name][rest] = count
    for errand in launches.events["errand"]:
        homes = {launch["id"]: timeline.homes({launch["place"]}) for launch in errand["launches"]}
        outcomes, read_at = launches.outcomes(errand["batch"], errand["t"], list(homes), homes.get)
        for launch in errand["launches"] if launches.tickets.journals else ():
            name, kind, route = launch["args"]
            if outcome := outcomes.get(name):
                ending, lost = kind_of(outcome), timeline.losses_during(errand["t"], read_at[name])
                if ending == "Refused" and timeline.may_be_gone(launch["place"], read_at[name]):
                    continue
                is_harmed = lost & (homes[name] | set(route)) or launch["place"] in timeline.lost
                promise, is_right = RULES["broken relay" if is_harmed else kind]
                launches.check(
                    promise,
                    is_right(outcome, route, rows[name]),
                    f"the {kind} {name} ended as {ending}, with {outcome['output']} and {rows[name]}",
                )


def counts(rows, what):
    return {key.removesuffix(what): count for key, count in rows.items() if key.endswith(what)}


def has_unwound(outcome, _route, rows):
    is_even = counts(rows, "lent") == counts(rows, "repaid") and set(rows.values()) <= {1}
    return kind_of(outcome) == "Cancelled" and is_even


def was_killed(outcome, _route, rows):
    return kind_of(outcome) == "Cancelled" and not counts(rows, "repaid")


def has_stopped_at_its_report(outcome: dict, _route: list, rows: dict) -> bool:
    return kind_of(outcome) == "Cancelled" and rows == dict.fromkeys(outcome["output"], 1)


def has_dropped_its_step(outcome, _route, rows):
    return kind_of(outcome) == "Unsupported" and rows == {"kept": 1} and not outcome["output"]


def has_heard_all(outcome, route, _rows):
    return outcome.get("result") == [list(range(10 * len(route)))] * 2


def has_counted_in_order(outcome, _route, _rows):
    return outcome["output"] == [str(number) for number in range(len(outcome["output"]))]


def has_counted_to_the_end(outcome, route, _rows):
    return outcome["output"] == [str(number) for number in range(2 * len(route))]


RULES = {
    "unwound": ("unwinding", has_unwound),
    "tidier": ("cleanup", has_unwound),
    "delegator": ("cleanup", has_unwound),
    "toiler": ("killed", has_stopped_at_its_report),
    "killed": ("unwinding", was_killed),
    "stumbler": ("dropped step", has_dropped_its_step),
    "crowd": ("senders wait", has_heard_all),
    "relay": ("causal output", has_counted_to_the_end),
    "broken relay": ("causal output", has_counted_in_order),
}
