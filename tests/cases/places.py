#!/usr/bin/env python3
"""Defects of places: admission, retirement, large steps, messages and output. Arguments, if there are any, name the cases.

A case asks for what a user would see, and takes a clear refusal wherever a refusal is right too.
The cases that limit the nodes' memory need Linux, and up to 6 GiB.
"""

import os
import resource
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))
from harness import AGENTS, binary, by_id, last_line, main, require, require_all_done, to_lines, wait_until
from stage import Stage, run_cases

ERRANDS = AGENTS / "places" / "errands.py"
MIB = 1 << 20
NODE_BYTES = 2048 * MIB
FINDING = "777 short at depot-0"


class Configured(Stage):
    """A stage whose nodes read this text as their `waypoint.toml`."""

    def __init__(self, nodes, places, configuration):
        super().__init__(nodes, places)
        self.configuration = configuration

    def restart(self, *nodes):
        (self._config / "waypoint.toml").write_text(self.configuration + "\n")
        super().restart(*nodes)


class Uneven(Stage):
    """A stage on which every node but n0 is a machine with 1 GiB of memory."""

    def restart(self, *nodes):
        usual = resource.getrlimit(resource.RLIMIT_DATA)
        for node in nodes:
            resource.setrlimit(resource.RLIMIT_DATA, usual if node == "n0" else (1024 * MIB, usual[1]))
            try:
                super().restart(node)
            finally:
                resource.setrlimit(resource.RLIMIT_DATA, usual)


def start(stage, batch, *args, place="depot-0", flags=()):
    stage.launch(ERRANDS, batch, [{"id": "a", "place": place, "args": list(args)}], *flags)


def outcome_of(stage, batch, seconds):
    done = stage.attempt("results", batch, "--wait", timeout_s=seconds)
    outcome = by_id(done.stdout).get("a")
    require(outcome, f"the launch has no outcome after {seconds} s")
    return outcome


def story(outcome):
    if outcome["status"] == "done":
        return f"it returned {str(outcome['result'])[:40]}"
    return f"it failed with {outcome['error']['type']}: {outcome['error']['message'][:80]}"


def is_over_budget(outcome):
    return outcome["status"] == "failed" and outcome["error"]["type"] == "BudgetExceeded"


def whole_state_has_finding(stage, batch):
    return FINDING in stage.command("inspect", batch, "a", "--full", "--json", timeout_s=40)


def on_small_machines(stage, about, *command):
    """Runs a command while each node has 2 GiB, and fails as soon as one of them dies."""
    for process in stage._running.values():
        resource.prlimit(process.pid, resource.RLIMIT_DATA, (NODE_BYTES, NODE_BYTES))
    future = stage.begin(*command, timeout_s=80)
    while True:
        is_over = future.done()
        dead = [node for node, process in stage._running.items() if process.poll() is not None]
        if dead:
            stage.kill(*stage.nodes)
            require(False, f"{', '.join(dead)} ran out of its 2 GiB of memory and died, {about}")
        if is_over:
            return future.result()
        time.sleep(0.2)


def waiting_launches_start():
    """Launches whose arguments have filled `agent_memory` while they waited must start once their places have room."""
    with Configured(3, 8, 'agent_memory = "64MiB"') as stage:
        for place in stage.places:
            stage.set_capacity(place, 0)
        launches = [{"id": f"a{n}", "place": f"depot-{n % 8}", "args": ["measure", "m" * MIB]} for n in range(100)]
        launching = stage.begin("launch", ERRANDS, "--batch", "b", stdin=to_lines(launches), timeout_s=40)
        time.sleep(6)
        for place in stage.places:
            stage.set_capacity(place, 1000)
        done = launching.result()
        outcomes = stage.results("b", wait=done.returncode == 0)
        waiting = sum(place["launches_waiting"] for place in stage.place_status().values())
        require(
            done.returncode == 0,
            f"30 s after the places got room, {waiting} acknowledged launches still wait, "
            f"{len(outcomes)} have ended, and `launch` has not returned",
        )
        require_all_done(outcomes, [launch["id"] for launch in launches])
        return "all 100 ran"


def retire_then_lose():
    """A place begins to retire while it holds a result for a home that is down, and that home is then declared lost."""
    with Stage(7, 7) as stage:
        start(stage, "b", "stay", "depot-0", 3, place="depot-3")
        wait_until(lambda: stage.place_status()["depot-0"]["agents"] == 1, "the agent is at depot-0")
        stage.kill("n3", "n5")  # No other place has a replica on both.
        wait_until(lambda: stage.place_status()["depot-0"]["agents"] == 0, "the agent has ended")
        retiring = stage.begin("place", "retire", "depot-0", timeout_s=50)
        time.sleep(4)
        losing = stage.attempt("place", "declare-lost", "depot-3", timeout_s=40)
        retired = retiring.result()
        require(
            retired.returncode is not None,
            f"`place retire` still says `{last_line(retired.stderr)}`, "
            f"and `declare-lost` said `{last_line(losing.stderr)}`",
        )
        return f"`place retire` exited {retired.returncode}, and {story(outcome_of(stage, 'b', 15))}"


def shared(errand):
    with Stage(3, 4) as stage:
        for batch, workers in [("few", 20), ("many", 1200)]:
            start(stage, batch, errand, workers, 2 * MIB)
            done = on_small_machines(stage, f"with {workers} workers", "results", batch, "--wait")
            outcome = by_id(done.stdout).get("a")
            require(outcome, f"the launch with {workers} workers has no outcome")
            require(outcome.get("result") == workers * 2 * MIB or is_over_budget(outcome), story(outcome))
        return story(outcome)


def many_join_one():
    """1,200 children each join one child whose result has 2 MiB, and keep only its length. No node may die of that."""
    return shared("share_a_result")


def many_read_one_row():
    """1,200 children each read one row of 2 MiB through `resource`, and keep only its length. No node may die of that."""
    return shared("share_a_row")


def many_read_at_their_home():
    """20,000 children at another place each read one row of 4 KB at their launch's home. All of them must end."""
    with Stage(3, 3) as stage:
        start(stage, "b", "read_from_afar", 20_000, 4000)
        outcome = outcome_of(stage, "b", 240)
        require(outcome["status"] == "done", story(outcome))
        require(stage.dump("manifests") == {("depot-1", "total"): 20_000 * 4000}, "some reads were not counted once")
        return story(outcome)


def large_step_commits():
    """A step that writes many rows, within its budget, must commit or be refused. It may not unseat leaders for ever."""
    with Stage(3, 4) as stage:
        elections = stage.status()["totals"]["elections"]
        start(stage, "b", "recount", 2_000_000, 30, flags=["--fuel", 1_500_000_000])
        outcome = by_id(stage.attempt("results", "b", "--wait", timeout_s=70).stdout).get("a")
        elections = stage.status()["totals"]["elections"] - elections
        require(outcome, f"the launch has no outcome after 70 s, and there were {elections} elections with no fault")
        require(outcome.get("result") == 2_000_000 or is_over_budget(outcome), story(outcome))
        return f"{story(outcome)}, after {elections} elections"


def output_is_whole():
    """A launch that prints 80 MiB must either have all of its output, or be reported as having printed too much."""
    with Stage(1, 2) as stage:
        start(stage, "b", "print_a_report", 80, MIB)
        outcome = outcome_of(stage, "b", 40)
        lines = len(outcome["output"])
        require(
            is_over_budget(outcome) or (lines == 81 and outcome["output"][-1] == "the end"),
            f"its status is `{outcome['status']}` with {len(outcome['failures'])} failures, but it has {lines} of its 81 lines",
        )
        return story(outcome)


def blank_lines_are_read():
    """Reading the outcome of a launch that printed 60 million blank lines may not kill the node that is asked."""
    with Stage(3, 4) as stage:
        for batch, lines in [("few", 1_000_000), ("many", 60_000_000)]:
            start(stage, batch, "print_blank_lines", lines)
            wait_until(lambda: not stage.place_status()["depot-0"]["launches_running"], "the launch has ended")
            done = on_small_machines(stage, f"while {lines:,} lines were read", "results", batch)
            require(done.returncode is not None, "`results` did not return")
        return f"`results` exited {done.returncode}"


def failover_to_a_smaller_node():
    """A sleeping agent's leader is killed, and a node with less memory takes over. The agent's state must survive that."""
    with Uneven(3, 2) as stage:
        for batch in ("calm", "killed"):
            start(stage, batch, "hold", 25_000_000, 6, flags=["--max-memory", 600_000_000])
            wait_until(lambda: "asleep" in stage.attempt("inspect", batch, "a").stdout, "the agent sleeps")
            if batch == "killed":
                stage.kill("n0")
                time.sleep(10)
                stage.restart("n0")
            outcome = outcome_of(stage, batch, 30)
            require(
                outcome.get("result") == 25_000_000 or whole_state_has_finding(stage, batch),
                f"in the batch `{batch}` {story(outcome)}, and `inspect --full` has none of its variables",
            )
        return story(outcome)


def grows_after_a_failover():
    """An agent's leader is away for 5 s, in which the agent wakes at a smaller node and outgrows it. That must not fail the agent."""
    with Uneven(3, 1) as stage:
        wait_until(lambda: stage.place_status()["depot-0"]["leader"] == "n0", "n0 leads")
        start(stage, "b", "grow", 450, 3, flags=["--max-memory", 1 << 30, "--fuel", 10**9])
        wait_until(lambda: "asleep" in stage.attempt("inspect", "b", "a").stdout, "the agent sleeps")
        stage.kill("n0")
        time.sleep(5)
        stage.restart("n0")
        outcome = outcome_of(stage, "b", 60)
        require(outcome.get("result") == 450, story(outcome))
        return story(outcome)


def buffer_fits_a_step(program, exit_code):
    """A step within the default budget takes at most 768 MiB, also if its host is so fast that it ends before the allocator returns any pages."""
    command = [binary(), "run", AGENTS / "places" / program]
    with subprocess.Popen(command, env=os.environ | {"_RJEM_MALLOC_CONF": "dirty_decay_ms:-1"}, stdout=subprocess.DEVNULL) as process:
        _, status, usage = os.wait4(process.pid, 0)
    figure = f"it took {usage.ru_maxrss >> 10} MiB, and its wait status was {status}"
    require(os.waitstatus_to_exitcode(status) == exit_code and usage.ru_maxrss >> 10 <= 768, figure)
    return figure


def growing_buffer_fits_a_step():
    """A buffer that grows within the default budget takes no more than a step may."""
    return buffer_fits_a_step("buffer.py", 0)


def runaway_buffer_fits_a_step():
    """A buffer that grows until the default budget stops it takes no more than a step may."""
    return buffer_fits_a_step("runaway_buffer.py", 1)


def findings_are_reported(*errands):
    with Stage(1, 4) as stage:
        missing = []
        for errand in ("collect_in_a_loop", *errands):
            start(stage, errand, errand)
            outcome_of(stage, errand, 30)
            missing += [] if whole_state_has_finding(stage, errand) else [errand]
        require(not missing, f"`inspect --full` lacks what was collected by {', '.join(missing)}")
        return "the findings are there"


def report_has_the_bad_result():
    """An agent ends its tour, and returns its findings together with a set. The report on that mistake has the findings."""
    return findings_are_reported("return_what_is_not_json")


def report_has_the_comprehension():
    """An agent fails at the last stop of `[audit(place) for place in places()]`. Its whole state has the earlier findings."""
    return findings_are_reported("collect_in_a_comprehension")


def report_has_the_served_object():
    """An agent keeps its findings in a `ref`. They can be had after the server fails, and after `main` does."""
    return findings_are_reported("collect_in_a_failing_server", "collect_in_a_server")


def children_outlive_their_home():
    """Two children sleep at healthy places when their launch's home is declared lost. Each must go on, or be reported."""
    with Stage(3, 4) as stage:
        start(stage, "b", "collect_in_children")
        wait_until(lambda: stage.attempt("inspect", "b", "a").stdout.count("asleep") == 2, "both children sleep")
        stage.command("place", "declare-lost", "depot-0", "--force", timeout_s=30)
        outcome = outcome_of(stage, "b", 40)
        time.sleep(3)
        living = sum(place["agents"] for place in stage.place_status().values())
        reports = len(outcome_of(stage, "b", 15)["failures"])
        require(
            outcome["status"] == "done" or (reports == 2 and whole_state_has_finding(stage, "b")),
            f"{living} of the 2 children are still there, and the outcome has {reports} reports on them",
        )
        return f"{story(outcome)}, with {reports} reports on its children"


def agent_near_the_recursion_limit():
    """A `RecursionError` in `agent(f)` may fail the child or reach the caller. Either way the caller must go on, once."""
    with Stage(1, 2) as stage:
        wrong = []
        for spare in range(7):
            start(stage, f"b{spare}", "enter_near_the_limit", spare)
            outcome = by_id(stage.attempt("results", f"b{spare}", "--wait", timeout_s=8).stdout).get("a")
            if not outcome:
                stage.command("cancel", f"b{spare}")
                has_ended = stage.attempt("results", f"b{spare}", "--wait", timeout_s=5).returncode is not None
                wrong.append(f"with {spare} calls to spare it never ended" + ("" if has_ended else ", even when cancelled"))
            elif outcome.get("result") != 1:
                wrong.append(f"with {spare} calls to spare {story(outcome)}")
        require(not wrong, "; ".join(wrong))
        return "all 7 went on"


def raise_after_moving_an_error():
    """An agent sends the exception that it is handling by `move`, and raises another. That must be an ordinary exception."""
    with Stage(1, 2) as stage:
        start(stage, "b", "raise_after_sending_an_error")
        outcome = outcome_of(stage, "b", 30)
        is_refused = outcome["status"] == "failed" and outcome["error"]["type"] in ("Unsupported", "TypeError")
        require(outcome.get("result") == "caught" or is_refused, story(outcome))
        return story(outcome)


def travel_waits_its_timeout():
    """`travel(place, timeout=1)` must keep trying for a second, even if its step had computed for longer than that."""
    with Stage(1, 2) as stage:
        stage.set_capacity("depot-1", 0)
        tries = []
        for batch, turns in [("short", 0), ("long", 600_000_000)]:
            before = stage.status()["totals"]["refusals"]
            start(stage, batch, "think_then_travel", turns, "depot-1", 1, flags=["--fuel", 10**10])
            require(outcome_of(stage, batch, 60).get("result") == "refused", "it was not refused")
            tries.append(stage.status()["totals"]["refusals"] - before)
        require(min(tries) >= 4, f"it tried {tries[0]} times after a short step, but {tries[1]} after a long one")
        return f"it tried {tries[0]} and {tries[1]} times"


def large_table_is_dumped():
    """A table of 560 MB at one place, far below the limit of a place, can be dumped."""
    with Stage(1, 2) as stage:
        start(stage, "b", "fill", 56_000, 10_000)
        outcome = outcome_of(stage, "b", 45)
        require(outcome["status"] == "done", story(outcome))
        done = stage.attempt("table", "dump", "inventory", timeout_s=40)
        rows = done.stdout.count("\n")
        require(rows == 56_000, f"`table dump` gave {rows} rows, and exited {done.returncode}: {last_line(done.stderr)}")
        return "it has all 56,000 rows"


def dump_can_be_loaded():
    """Any row that an agent is allowed to write can be dumped and loaded again."""
    wrong = []
    for kind in ("plain", "deep", "large"):
        with Stage(1, 2) as stage:
            start(stage, "b", "store", kind)
            if outcome_of(stage, "b", 30)["status"] == "done":
                dump = stage.command("table", "dump", "inventory")
                done = stage.attempt("table", "load", "manifests", stdin=dump, timeout_s=30)
                if done.returncode != 0 or stage.command("table", "dump", "manifests") != dump:
                    wrong.append(f"loading the {kind} row exited {done.returncode}: {last_line(done.stderr)}")
    require(not wrong, "; ".join(wrong))
    return "each row was refused, or came back"


CASES = [
    waiting_launches_start,
    retire_then_lose,
    many_join_one,
    many_read_one_row,
    many_read_at_their_home,
    large_step_commits,
    report_has_the_bad_result,
    children_outlive_their_home,
    report_has_the_comprehension,
    report_has_the_served_object,
    failover_to_a_smaller_node,
    grows_after_a_failover,
    growing_buffer_fits_a_step,
    runaway_buffer_fits_a_step,
    output_is_whole,
    agent_near_the_recursion_limit,
    blank_lines_are_read,
    large_table_is_dumped,
    dump_can_be_loaded,
    travel_waits_its_timeout,
    raise_after_moving_an_error,
]

if __name__ == "__main__":
    main(lambda: run_cases({case.__name__.replace("_", "-"): case for case in CASES}))
