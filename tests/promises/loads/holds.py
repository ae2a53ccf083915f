"""Batches of `agents/applicant.py`, which are held at two gates in turn, and retried."""

import itertools

from harness import to_lines
from waves import AGENTS

from . import batches

FAILURES = ["KeyError", "KeyError", "Unsupported", "BudgetExceeded"]
STOPS = 6


def keep_running(clerks, stop):
    rng, nodes, places = clerks.rng("holds"), clerks.nodes, clerks.places.lasting

    # The corrected program passes every gate, and says so in its result.
    source, corrected = (AGENTS / "applicant.py").read_text(), nodes.folder / "corrected.py"
    source = source.replace("return counts", 'return ["corrected", counts]')
    corrected.write_text(source.replace("            fail(how)", "            pass"))
    # This one changes nothing that has run, so it must need no flag.
    (reworded := nodes.folder / "reworded.py").write_text(source)

    def open_gate(gate):
        rows = to_lines({"place": place, "key": gate, "value": 1} for place in places)
        nodes.run("extra table", "table", "load", "manifests", stdin=rows)

    def draw_route(gates, how):
        gate_at = dict(zip(sorted(rng.sample(range(STOPS), len(gates))), gates))
        return [[rng.choice(places), gate_at.get(index), how] for index in range(STOPS)]

    for number in itertools.count():
        if stop.wait(0.5):
            return
        name, is_corrected = f"h{number}", number % 2 == 1
        gates = [f"gate/{name}/{index}" for index in range(2)]
        routes = {f"{name}a{each}": draw_route(gates, how) for each, how in enumerate(FAILURES)}
        launches = [
            {"id": each, "place": rng.choice(places), "args": [each, route]}
            for each, route in routes.items()
        ]
        flags = ["--on-failure", "hold", "--fuel", 1_000_000]
        batch = batches.Batch(nodes, name, "applicant.py", launches, *flags)
        for gate in gates if batch.ids else ():
            if is_corrected and gate == gates[-1]:
                batch.read("held", routes=routes, gate=gate)
                code = ["--code", corrected, "--keep-values"]
                if number % 4 == 3:
                    open_gate(gate)
                    code = ["--code", reworded]
                nodes.run("retry", "retry", name, *code, parse=str.splitlines)
                break
            for opens in rng.choice([[True], [False, True]]):
                batch.read("held", routes=routes, gate=gate)
                if opens:
                    open_gate(gate)
                else:
                    nodes.run("forget held", "forget", name, parse=str.splitlines)
                nodes.run("retry", "retry", name, parse=str.splitlines)
        batch.read("corrected" if is_corrected else "retried")


def judge(events, check, _timeline):
    for reading in events["held"]:
        for name, outcome in batches.outcomes(reading, check):
            [wanted] = [
                ["held", place, how]
                for place, gate, how in reading["routes"][name]
                if gate == reading["gate"]
            ]
            found = [outcome["status"], outcome.get("place"), outcome.get("error", {}).get("type")]
            check("hold", found == wanted, f"{name} is {found} at {reading['t']:.1f}, not {wanted}")
    for done in events["forget held"]:
        check("hold", done["status"] == 1, f"{done['args']} gave {done['status']}")
    for done in events["retry"]:
        check("retry", done["status"] == 0, f"{done['args']}: {done['err']}")
    for reading in events["retried"] + events["corrected"]:
        promise, result = "retry", [1] * 2 * STOPS
        if reading["role"] == "corrected":
            promise, result = "new code", ["corrected", result]
        for name, outcome in batches.outcomes(reading, check):
            found = [outcome["status"], outcome.get("result"), outcome["output"]]
            is_right = found == ["done", result, list(map(str, range(STOPS)))]
            check(promise, is_right, f"after its last retry, {name} is {found}")
    for done in events["journal"]:
        for key, count in (row for row in done["out"] if row[0].startswith("hold/")):
            check("retry", count == 1, f"{key} was counted {count} times")


def falsehoods(events):
    held, retried = events["held"][0]["out"][0], events["retried"][0]["out"][0]
    yield "hold", [(held, "status", "failed")]
    yield "retry", [(retried, "result", [2, *retried["result"][1:]])]
    yield "retry", [(retried, "output", ["0", *retried["output"]])]
    yield "new code", [(events["corrected"][0]["out"][0], "result", retried["result"])]
