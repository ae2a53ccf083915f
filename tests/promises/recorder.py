"""One run: starts the nodes, loads and breaks them, and at the end reads everything back."""

import random
import shutil
import tempfile
import threading
import time
from pathlib import Path

import crew
import harness
from clerks import Clerks
from episodes import CALM_S, Episodes, Stalled, json_line
from harness import from_lines
from history import History
from limits import KnownLimits
from network import Network
from nodes import Nodes
from places import Places
from storm import Storm
from waves import Waves


def audit(nodes, places, waves, clerks, episodes):
    """After every node has been killed at once: is all still there, and nothing else?"""
    nodes.note("kill all")
    nodes.kill(*nodes.nodes)
    episodes.heal()
    for batch, token in waves.kept[::3]:
        waves.read(batch, token)
    for _ in waves.closed[:6]:
        waves.reopen(episodes.rng)
    waves.release()
    clerks.dump()
    for table in episodes.tables:
        nodes.run("extra table", "table", "dump", table)
    for _ in range(60):
        status = nodes.status()
        if not any(
            place[field]
            for place in status["places"]
            for field in ("agents", "mailboxes", "servers")
        ):
            break
        time.sleep(0.5)
    nodes.run("last status", "status", "--json", parse=json_line)
    for place in places.open():
        nodes.run(
            "journal", "table", "dump", "manifests", "--place", place, parse=as_rows, place=place
        )


def as_rows(text):
    return [[row["key"], row["value"]] for row in from_lines(text)]


def drive(nodes, history, network):
    settings, stop = nodes.settings, threading.Event()
    rng = random.Random(f"{settings['seed']}/faults")
    places = Places(nodes.places, settings["lasting_places"], history)
    waves = Waves(nodes, places, history)
    clerks = Clerks(nodes, places, waves)
    episodes = (KnownLimits if settings["known_limits"] else Episodes)(
        nodes, places, waves, Storm(nodes, network, rng, clerks.ambush), rng
    )
    launcher, clients = crew.start(waves.keep_launching, stop), clerks.start(stop)
    try:
        time.sleep(2)
        episodes.run()
    finally:
        stop.set()
    launcher.join()
    clerks.try_valid_token()
    episodes.settle(clients + waves.veterans)
    auditor = crew.start(audit_unless_stalled, nodes, places, waves, clerks, episodes)
    episodes.expect(
        "settled", crew.finish([auditor], 3 * CALM_S), "the last commands did not return"
    )


def audit_unless_stalled(*args):
    try:
        audit(*args)
    except Stalled:
        pass


def record(settings, path):
    """Writes the history to `path`, and the nodes' logs into a folder beside it."""
    history, folder = History(path), Path(tempfile.mkdtemp(prefix="waypoint-check-"))
    history.write("run", **settings)
    nodes, is_over = Nodes(settings, folder, history), threading.Event()

    def watch():
        while not is_over.wait(0.5):
            nodes.watch()

    try:
        network = Network()
        nodes.create()
        crew.start(watch)
        drive(nodes, history, network)
    except Stalled:
        time.sleep(settings.get("hold_s", 0))
    finally:
        is_over.set()
        nodes.watch()
        crew.aborted.set()
        nodes._closed = True
        history.close()
        harness._finished.set()
        harness._end(list(harness._children))
        logs = Path(path).with_suffix(".logs")
        logs.mkdir(exist_ok=True)
        for file in [*folder.glob("*.log"), *folder.glob("cluster/cluster.json")]:
            shutil.copy(file, logs)
        shutil.rmtree(folder, ignore_errors=True)
    if crew.errors:
        raise RuntimeError(f"the check itself failed:\n{crew.errors[0]}")
