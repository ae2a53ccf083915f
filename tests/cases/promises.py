#!/usr/bin/env python3
"""Bugs that a check of the promises under load has found, each reduced to a case, and two controls.

Arguments name the cases to run. The controls, which hold today, test two promises at scale.
"""

import json
import os
import random
import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))
from harness import AGENTS, from_lines, last_line, main, random_route, require, require_all_done, wait_until
from outside import Caller
from stage import Stage, run_cases

ERRAND = AGENTS / "promises" / "errand.py"
# Three regions of three nodes. The last has only depot-6, so its nodes take no other place with them.
REGIONS = (9, 7, "--hosts", ",".join(f"{region}=127.0.0.{index + 2}" for index, region in enumerate("aaabbbccc")))


def arguments_in(state):
    return [frame["variables"].get("arguments") for frame in (state or {}).get("frames", ())]


def declare_lost(stage, place):
    """A fix for K8 may ask for a flag, since the place still serves."""
    done = stage.attempt("place", "declare-lost", place, timeout_s=60)
    if done.returncode != 0:
        stage.command("place", "declare-lost", place, *re.findall(r"--[a-z][a-z-]+", done.stderr)[-1:], timeout_s=60)


def lose_home(stage, note):
    """Launches wait at depot-6, which is then lost with all its replicas. Returns the `PlaceLost` outcomes that they get."""
    launches = [{"id": f"a{index}", "place": "depot-6", "args": ["depot-0", note]} for index in range(30)]
    stage.launch(AGENTS / "promises" / "waiter.py", "night", launches)
    stage.kill(*stage.place_status()["depot-6"]["replicas"])  # A surviving replica would have their states.
    declare_lost(stage, "depot-6")
    time.sleep(2)
    outcomes = from_lines(stage.attempt("results", "night", "--wait").stdout)
    reports = [line for line in outcomes if line["status"] == "failed"]
    require(len(reports) == len(launches), f"{len(reports)} of {len(launches)} launches have a report")
    return reports


def report_without_state():
    """A place is declared lost. Every `PlaceLost` report has to carry a state, with the launch's arguments at least."""
    with Stage(*REGIONS) as stage:
        reports = lose_home(stage, "manifest 17")
        bare = [report["id"] for report in reports if not (report["state"] or {}).get("frames")]
        require(not bare, f"{len(bare)} of {len(reports)} reports have no state at all: {bare[:4]}")
        return f"all {len(reports)} reports have a state"


def arguments_cut_short():
    """The same, with arguments of 2 KB. They are all the state that is left, so `inspect --full` must give them all."""
    with Stage(*REGIONS) as stage:
        note = "0123456789" * 200
        reports = [report for report in lose_home(stage, note) if (report["state"] or {}).get("frames")]
        for report in reports[:5]:
            state = json.loads(stage.command("inspect", "night", report["id"], "--full", "--json"))["outcome"]["state"]
            shown = json.dumps(state["frames"])
            require(
                note in shown, f"the whole state of {report['id']} has {len(arguments_in(state)[0])} of 2,014 bytes"
            )
        return f"{len(reports[:5])} reports have all their arguments"


def result_after_a_printed_line():
    """An agent prints a line, and its home's nodes then die. It ends at a healthy place, which keeps its result for the home.

    Once the home is declared lost, the owner must get that result, or a report that has it. CONTROL=1 prints no line.
    """
    with Stage(*REGIONS) as stage:
        # CONTROL=1 shows that a case fails through its fault alone. No reason for its being off is recorded, but the
        # case then checks no fix. Set it when a case fails and may itself be wrong. No journal entry covers it, and its
        # gain was not measured.
        launch = {"id": "a", "place": "depot-6", "args": ["depot-0", not os.environ.get("CONTROL")]}
        stage.launch(AGENTS / "promises" / "collector.py", "night", [launch])
        wait_until(lambda: stage.place_status()["depot-0"]["agents"], "the agent has arrived")
        time.sleep(1)
        stage.kill(*stage.place_status()["depot-6"]["replicas"])
        stage.load("manifests", [("depot-0", "finding", "crate 4711")], timeout_s=30)
        wait_until(lambda: not stage.dump("manifests", "depot-0"), "the agent has taken the row")
        declare_lost(stage, "depot-6")
        (outcome,) = from_lines(stage.attempt("results", "night", "--wait").stdout)
        shown = json.dumps(outcome) + stage.attempt("inspect", "night", "a", "--full", "--json").stdout
        story = outcome.get("result") or f"{outcome['error']['type']}, with the state {outcome['state']['frames']}"
        require("crate 4711" in shown, f"the row is gone, and the outcome is {story}")
        return f"the outcome is {story}"


def doubt_after_pauses():
    """A hop is in doubt towards a place that is down, and its source's leader is paused a few times. Then every fault ends.

    The hop must resolve within the 10 s that guarantees.md gives. CONTROL=1 pauses nothing.
    """
    with Stage(*REGIONS) as stage:
        places = stage.place_status()
        source, away = places["depot-0"]["leader"], places["depot-6"]["replicas"]
        launch = {"id": "a", "place": "depot-0", "args": ["depot-6", ""]}
        stage.kill(*away)
        stage.launch(ERRAND, "night", [launch])
        time.sleep(6)
        # CONTROL=1 shows that a case fails through its fault alone. No reason for its being off is recorded, but the
        # case then checks no fix. Set it when a case fails and may itself be wrong. No journal entry covers it, and its
        # gain was not measured.
        for _ in range(0 if os.environ.get("CONTROL") else 10):
            stage.pause(source)
            time.sleep(0.4)  # Less than it takes to elect another leader.
            stage.resume(source)
            time.sleep(0.1)
        stage.heal()
        began = time.monotonic()
        require_all_done(stage.results("night", timeout_s=60), ["a"])
        figure = f"the hop resolved {time.monotonic() - began:.1f} s after the cluster was healthy"
        require(time.monotonic() - began < 10, figure)
        return figure


def revoke_again():
    """A node is down, and does not confirm a revocation. The documents say to revoke again until no node is listed."""
    with Stage(4, 2) as stage:
        stage.command("token", "create", "ann")
        stage.kill("n3")
        stage.attempt("token", "revoke", "ann")
        stage.heal()
        done = stage.attempt("token", "revoke", "ann")
        require(done.returncode == 0, f"the second `token revoke` exited {done.returncode}: {last_line(done.stderr)}")
        return last_line(done.stderr)


def revoke_after_removal():
    """A node has been removed, and has exited. `token revoke` must not list it for ever as unconfirmed."""
    with Stage(4, 2) as stage:
        stage.remove_node("n1", is_dead=False)
        stage.command("token", "create", "ann")
        done = stage.attempt("token", "revoke", "ann")
        require(done.returncode == 0 and not re.search(r"\bn1\b", done.stderr), last_line(done.stderr))
        return last_line(done.stderr)


def launch_through(caller, source, batch, launches):
    """Only this node is given the program, so every other has to fetch it."""
    status, text = caller.ask("POST", "/v1/sources", {"main": "job.py", "files": {"job.py": source}})
    require(status == 200, text)
    program = json.loads(text)["program"]
    while launches:
        part, launches = launches[:10_000], launches[10_000:]
        status, text = caller.ask("POST", f"/v1/batches/{batch}/launches", {"program": program, "launches": part})
        require(status == 200, text)
        launches += [part[verdict["index"]] for verdict in from_lines(text) if "error" in verdict]


def release_to_50000():
    """A new version goes to 50,000 agents at once, which visit every node. No node may fetch its one module twice."""
    with Stage(8, 64) as stage:
        rng, source = random.Random(1), (AGENTS / "promises" / "edition.py").read_text()
        for edition, count in (("first", 1000), ("second", 50_000)):
            before, starts = stage.status()["totals"]["code_fetches"], rng.choices(stage.places, k=count)
            launches = [
                {"id": f"a{index}", "place": place, "args": [random_route(rng, stage.places, place, 3)]}
                for index, place in enumerate(starts)
            ]
            launch_through(Caller(stage, "n0", 60), source.replace("first", edition), edition, launches)
            results = [outcome.get("result") for outcome in stage.results(edition, timeout_s=120).values()]
            require(results == [edition] * count, f"not all {count} agents ran the {edition} edition")
            fetches = stage.status()["totals"]["code_fetches"] - before
        require(fetches <= len(stage.nodes), f"{fetches} fetches by {len(stage.nodes)} nodes")
        return f"{fetches} fetches by {len(stage.nodes)} nodes"


def no_chain_after_50_hops():
    """A server and a child make 50 hops. The places between are retired or declared lost, and both are still reached."""
    with Stage(3, 51) as stage:
        route, row = stage.places[1:], "places/depot-0/tables/manifests/arrived"
        stage.launch(AGENTS / "promises" / "courier.py", "night", [{"id": "a", "place": "depot-0", "args": [route]}])
        wait_until(lambda: stage.request("n0", "GET", row) is True, "the server has arrived")
        wait_until(lambda: not any(stage.place_status()[place]["agents"] for place in route[:-1]), "the child has too")
        left = {name: each for name, each in stage.place_status().items() if name in route[:-1]}
        holding = [name for name, each in left.items() if each["mailboxes"] or each["servers"] or each["in_doubt"]]
        require(not holding, f"places that they only passed still hold something: {holding[:4]}")
        for place in route[:-1:2]:
            stage.command("place", "retire", place)
        for place in route[1:-1:8]:
            declare_lost(stage, place)
        stage.load("manifests", [("depot-0", "go on", True)])
        outcomes = from_lines(stage.attempt("results", "night", "--wait").stdout)  # It may exit 1 after a loss: K10.
        results = [outcome.get("result") for outcome in outcomes]
        require(results == [[route[-1], [route[-1], 1, 2]]], f"the outcome is {outcomes}")
        return "both answer, with 25 of the 49 places between retired and 6 lost"


def hole_before_another_agents_line():
    """The replica that survives the home's loss was down when `main` printed its second line, which leads to the child's."""
    hosts = ",".join(f"{region}=127.0.0.{index + 2}" for index, region in enumerate("aaabbbccc"))
    with Stage(9, 7, "--hosts", hosts) as stage:
        home = stage.place_status()["depot-6"]
        survivor, other = [it for it in home["replicas"] if it != home["leader"]]
        stage.launch(AGENTS / "promises" / "order.py", "b", [{"id": "a", "place": "depot-6", "args": []}])
        time.sleep(3)
        stage.kill(survivor)
        time.sleep(1)
        stage.load("inventory", [("depot-0", "go", 1)])
        time.sleep(2)
        stage.kill(home["leader"], other)
        time.sleep(5)
        stage.restart(survivor)
        time.sleep(3)
        stage.command("place", "declare-lost", "depot-6", "--force", timeout_s=60)
        (outcome,) = from_lines(stage.attempt("results", "b", "--wait", timeout_s=60).stdout)
        output = outcome["output"]
        story = f"output is {output}, and output_after_gap is {outcome.get('output_after_gap')}"
        require(output == ["start", "ordered 1", "confirmed 1"][: len(output)], story)
        return story


def order_after_a_loss():
    """Two agents print in turn while their home is down, and one of its replicas survives."""
    with Stage(*REGIONS) as stage:
        down = stage.place_status()["depot-6"]["replicas"][:2]
        stage.launch(AGENTS / "promises" / "turns.py", "b", [{"id": "a", "place": "depot-6", "args": []}])
        time.sleep(3)
        stage.kill(*down)
        stage.load("inventory", [("depot-0", "turn", 0)])
        time.sleep(5)
        stage.command("place", "declare-lost", "depot-6", "--force", timeout_s=60)
        (outcome,) = from_lines(stage.attempt("results", "b", "--wait", timeout_s=60).stdout)
        output = outcome["output"]
        story = f"output is {output}, and output_after_gap is {outcome.get('output_after_gap')}"
        require(output == list(map(str, range(len(output)))), story)
        return story


def lines_printed_while_the_home_is_down(agent, *more, is_done=lambda stage: True):
    """Each launch's lines, after its home has been lost with all its replicas."""
    with Stage(*REGIONS) as stage:
        pairs = [(f"depot-{here}", f"depot-{there}") for here in range(3) for there in range(3) if here != there]
        stage.launch(AGENTS / "promises" / agent, "b", [{"id": ">".join(pair), "place": "depot-6", "args": [*pair, *more]} for pair in pairs])
        time.sleep(3)
        stage.kill(*stage.place_status()["depot-6"]["replicas"])
        stage.load("inventory", [(f"depot-{number}", "go", 1) for number in range(3)])
        time.sleep(3)
        wait_until(lambda: is_done(stage), "the agents have printed")
        stage.command("place", "declare-lost", "depot-6", "--force", timeout_s=60)
        outcomes = from_lines(stage.attempt("results", "b", "--wait", timeout_s=60).stdout)
        require(len(outcomes) == len(pairs), "outcomes are missing")
        return [each["output"] + each.get("output_after_gap", []) for each in outcomes]


def child_after_its_parent():
    """`main` prints a line, and only then spawns a child that prints another."""
    lines = lines_printed_while_the_home_is_down("orders.py")
    require(not any(each[-2:] == ["confirmed", "ordered"] for each in lines), f"the lines are {lines}")
    return f"the lines are {lines}"


def siblings_in_turn(pause_s=0):
    """`main` spawns two children, which print in turn at one other place."""
    is_done = lambda stage: not pause_s or 6 in stage.dump("inventory", "depot-0").values()
    lines = lines_printed_while_the_home_is_down("siblings.py", pause_s, is_done=is_done)
    require(all(each == sorted(each) for each in lines), f"the lines are {lines}")
    return f"the lines are {lines}"


CASES = {
    "siblings-in-turn": siblings_in_turn,
    "siblings-born-apart": lambda: siblings_in_turn(0.2),
    "child-after-its-parent": child_after_its_parent,
    "result-after-a-printed-line": result_after_a_printed_line,
    "hole-before-another-agents-line": hole_before_another_agents_line,
    "order-after-a-loss": order_after_a_loss,
    "report-without-state": report_without_state,
    "arguments-cut-short": arguments_cut_short,
    "doubt-after-pauses": doubt_after_pauses,
    "revoke-again": revoke_again,
    "revoke-after-removal": revoke_after_removal,
    "release-to-50000": release_to_50000,
    "no-chain-after-50-hops": no_chain_after_50_hops,
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
