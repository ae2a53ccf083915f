"""Schedules of `agents/planner.py` that tick four times each, and are then read, closed and deleted."""

import json
import time

import crew
from waves import AGENTS

from . import batches

TICKS = 4
LINES = 12


def keep_running(clerks, stop):
    rng, nodes, places = clerks.rng("schedules"), clerks.nodes, clerks.places.lasting
    source = (AGENTS / "planner.py").read_text().replace('["depot-0"]', json.dumps(places))

    def until_all_have_ended(name):
        while True:
            shown = nodes.run("schedule look", "schedule", "show", name, "--json")
            statuses = {run["status"] for it in shown["out"] for run in it["runs"]}
            if not statuses & {"waiting", "running"} or crew.aborted.wait(0.5):
                return shown["out"][0]["runs"] if shown["out"] else []

    for name in batches.rounds("shift", stop, 0.1):
        (program := nodes.folder / f"{name}.py").write_text(source.replace('"shift"', f'"{name}"'))
        first = -(-int(time.time() + 3) // TICKS) * TICKS
        at = time.gmtime(first)
        cron = f"--cron={at.tm_sec}-{at.tm_sec + TICKS - 1} {at.tm_min} {at.tm_hour} * * *"
        options = [f"--place={rng.choice(places)}", f"--overlap={rng.choice(['wait', 'allow'])}"]
        nodes.run("operate", "schedule", "set", name, program, cron, *options, parse=str.splitlines)
        # A `set` that was held up may have missed some, and `run` makes no tick twice.
        set_at, dues = time.time(), list(range(first, first + TICKS))
        for due in dues:
            if due <= set_at + 1 or rng.random() < 0.2:
                at = time.strftime("--at=%Y-%m-%dT%H:%M:%SZ", time.gmtime(due))
                nodes.run("operate", "schedule", "run", name, at, parse=str.splitlines)
        crew.aborted.wait(max(0, first + TICKS - time.time()))
        runs = until_all_have_ended(name)
        nodes.history.write("schedule", name=name, dues=dues, runs=runs)
        for run in (it for it in runs if it["batch"]):
            nodes.run("tick", "results", run["batch"], "--check", run=run)
            if run["due"] % 4 == 1:
                nodes.run("bad lines", "results", run["batch"].replace("-", " (plan)-"), "--wait")
            nodes.run("operate", "close", run["batch"], parse=str.splitlines)
        nodes.run("operate", "schedule", "delete", name, parse=str.splitlines)


def judge(events, check, _timeline):
    for it in events["schedule"]:
        made = [run["due"] for run in it["runs"] if run["batch"]]
        check("ticks", made == it["dues"], f"{it['name']} has {it['runs']} for {it['dues']}")
    for reading in events["tick"]:
        run, results = reading["run"], {it["id"]: it.get("result") for it in reading["out"]}
        lines, is_whole = LINES // 2 if run["due"] % 4 == 0 else LINES, run["due"] % 4 > 1
        text = f"{run} has {results}, and `results` gave {reading['status']}: {reading['err']}"
        check("ticks", results == {str(number): [1, 1] for number in range(lines)}, text)
        verdict = ("done", 0) if is_whole else ("failed", 1)
        check("ticks", (run["status"], reading["status"]) == verdict, text)
    for reading in events["bad lines"]:
        lines = [it["result"]["line"] for it in reading["out"] if it["id"] != "plan"]
        text = f"{reading['args']} has {reading['out']}: {reading['err']}"
        check("ticks", lines == ['{"id":"bad","place":"nowhere"}'], text)


def falsehoods(events):
    schedule = events["schedule"][0]
    failed = next(it for it in events["tick"] if it["run"]["status"] == "failed")
    yield "ticks", [(schedule, "runs", schedule["runs"][1:])]
    yield "ticks", [(failed["run"], "status", "done")]
    yield "ticks", [(failed, "status", 0)]
    yield "ticks", [(failed, "out", failed["out"][1:])]
    yield "ticks", [(failed["out"][0], "result", [1, 2])]
    yield "ticks", [(events["bad lines"][0], "out", [])]
