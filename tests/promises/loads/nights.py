"""Small runs of `waypoint night`, which has a checker of its own. They need the cluster to themselves."""

import itertools
import json

from postgres import URL, Postgres

NIGHTS = [
    ["--agents", 60, "--postgres", URL],
    [
        "--agents",
        100,
        "--visit",
        "money",
        "--total-rows",
        40_000,
        "--clerks",
        50,
        "--sleepers",
        200,
    ],
    ["--agents", 100, "--state", "mix", "--talk"],
]
KEPT = ["hops", "violations", "failures", "violation_examples", "failure_examples"]


def figures_in(text):
    return {key: value for key, value in json.loads(text or "{}").items() if key in KEPT}


def keep_running(clerks, stop):
    rng, nodes = clerks.rng("nights"), clerks.nodes
    with Postgres():
        for flags in itertools.cycle(NIGHTS):
            args = ["night", "--cluster", nodes._config, "--json", "--seed", rng.getrandbits(31)]
            nodes.run("night", *args, *flags, parse=figures_in)
            if stop.is_set():
                return


def judge(events, check, _timeline):
    for done in events["night"]:
        text = f"{done['args']} gave {done['status']}: {done['out']} {done['err'][-300:]}"
        check("night", done["status"] == 0 and done["out"]["hops"] > 0, text)


def falsehoods(events):
    yield (
        "night",
        [(events, "night", [{"event": "", "args": [], "status": 1, "out": {}, "err": ""}])],
    )
