"""Batches of `agents/grower.py` that together need more memory than the hosts have, so that some are swapped out."""

import itertools
from random import Random
from zlib import crc32

from . import batches

STEPS = 8
STEP_BYTES = 1_000_000
# A node's places may hold about a fifth of its host's memory, and a batch wants twice that.
HOST_MB_PER_AGENT = 20


def keep_running(clerks, stop):
    rng, nodes, places = clerks.rng("growers"), clerks.nodes, clerks.places.lasting
    host_mb = nodes.settings["host_mb"]
    count, step_bytes = (host_mb // HOST_MB_PER_AGENT, STEP_BYTES) if host_mb else (1, 10_000)

    def draw_route():
        (one, other), stay = rng.sample(places, 2), rng.randrange(STEPS)
        return [one] * stay + [other] * (STEPS - stay)

    for number in itertools.count():
        if stop.wait(1):
            return
        batch = f"grow{number}"
        names = [f"{batch}a{each}" for each in range(count)]
        plans = {name: [rng.getrandbits(32), draw_route(), step_bytes] for name in names}
        launches = [
            {"id": name, "place": rng.choice(places), "args": [name, *plan]}
            for name, plan in plans.items()
        ]
        if (launched := batches.Batch(nodes, batch, "grower.py", launches)).ids:
            launched.read("grown", plans=plans)


def judge(events, check, _timeline):
    for reading in events["grown"]:
        for name, outcome in batches.outcomes(reading, check):
            seed, _, step_bytes = reading["plans"][name]
            rng, steps = Random(seed), range(STEPS)
            result = [[it + 1 for it in steps], [crc32(rng.randbytes(step_bytes)) for _ in steps]]
            found = [outcome["status"], outcome.get("result"), outcome["output"]]
            is_right = found == ["done", result, list(map(str, steps))]
            check("swapping", is_right, f"{name} is {found}: {outcome.get('error')}")
    for done in events["journal"]:
        for key, count in (row for row in done["out"] if row[0].startswith("grow/")):
            check("swapping", count == 1, f"{key} was counted {count} times")


def falsehoods(events):
    outcome = events["grown"][0]["out"][0]
    seen, digests = outcome["result"]
    yield "swapping", [(outcome, "result", [seen, digests[::-1]])]
    yield "swapping", [(outcome, "status", "failed")]
