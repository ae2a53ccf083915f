"""Batches of `agents/errand.py`, one after another."""

import itertools
import time

from waves import AGENTS

KINDS = ["unwound", "relay", "crowd", "killed", "stumbler", "tidier"]
CANCELLED = ("unwound", "killed", "tidier")
# The batch of such a kind has as many launches again of another.
COMPANIONS = {"tidier": "delegator", "killed": "toiler"}
SIZE = 4
MAILBOX = 12


def keep_running(waves, stop):
    rng = waves.rng("errands")
    for number, kind in enumerate(itertools.cycle(KINDS)):
        if stop.wait(0.2):
            return
        batch, places = (
            f"e{number}",
            waves.places.open() if kind == "relay" else waves.places.lasting,
        )
        ids = [f"{batch}a{index}" for index in range(SIZE)]
        launches = [
            {
                "id": name,
                "place": rng.choice(places),
                "args": [name, kind, rng.choices(places, k=rng.randint(4, 12))],
            }
            for name in ids
        ]
        # A cleanup's agents are spared only once the cluster has this release's format.
        if kind in COMPANIONS and not (kind == "tidier" and waves.settings["is_upgraded"]):
            for launch in launches[:SIZE]:
                name, route = f"{launch['id']}b", launch["args"][2]
                launches.append(launch | {"id": name, "args": [name, COMPANIONS[kind], route]})
                ids.append(name)
        waves.history.write("errand", batch=batch, kind=kind, launches=launches)
        command = ["launch", AGENTS / "errand.py", "--batch", batch, "--max-mailbox", MAILBOX]
        waves.send("launch", batch, command, launches)
        if kind in CANCELLED:
            time.sleep(rng.random() ** 4)
            waves.nodes.run(
                "cancel", "cancel", batch, *["--kill"] * (kind == "killed"), batch=batch, ids=ids
            )
        waves.read(batch)
        waves.kept.append((batch, None))
