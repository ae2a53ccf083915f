"""Batches of `agents/errand.py`, one after another."""

import itertools
import time

from waves import AGENTS

KINDS = ["unwound", "relay", "crowd", "killed", "stumbler", "tidier"]
CANCELLED = ("unwound", "killed", "tidier")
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
