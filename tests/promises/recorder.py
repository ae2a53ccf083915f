"""One run: starts the nodes, loads and breaks them, and at the end reads everything back."""

import contextlib
import os
import random
import shutil
import tempfile
import threading
import time
from pathlib import Path

import backups
import crew
import errands
import loads
import secrecy
import upgrade
from clerks import Clerks
from episodes import CALM_S, Episodes, Stalled, json_line
from history import History, read
from limits import KnownLimits
from network import Network
from nodes import Nodes
from outages import Outages, layout
from places import Places
from power import PoweredNodes, keep_bookmarks_apart
from storm import Storm
from waves import Waves


def audit(nodes, places, waves, clerks, episodes):
    """After every node has been killed at once: is all still there, and nothing else?"""
    if len(nodes.nodes) >= 3:  # Reads come from leaders, so let some followers lead.
        nodes.kill(nodes.status()["places"][0]["leader"])
        for look in clerks.last_looks:
            look()
    nodes.note("kill all")
    nodes.kill(*nodes.nodes)
    secrecy.search(nodes, waves.owner_token)
    episodes.heal()
    for batch, token in waves.kept[:: 1 if "lost" in places.stages.values() else 3]:
        waves.read(batch, token)
    for _ in waves.closed[:6]:
        waves.reopen(episodes.rng)
    waves.release()
    if not nodes.settings["has_nights"]:  # A night fills that table, and checks it itself.
        clerks.dump()
    for look in clerks.last_looks:
        look()
    for table in episodes.tables:
        nodes.run("extra table", "table", "dump", table)
    for _ in range(60):
        status = nodes.status()
        if not any(
            place[field]
            for place in status["places"]
            for field in ("agents", "mailboxes", "servers", "launches_running")
        ):
            break
        time.sleep(0.5)
    nodes.run("last status", "status", "--json", parse=json_line)
    for place in places.open():
        nodes.run(
            "journal",
            "table",
            "dump",
            "manifests",
            "--place",
            place,
            parse=backups.as_rows,
            place=place,
        )
    secrecy.ask(nodes)


def drive(nodes, history, network, new_binary):
    """Returns the backups that were taken."""
    settings, stop = nodes.settings, threading.Event()
    rng = random.Random(f"{settings['seed']}/faults")
    places = Places(nodes.places, settings["lasting_places"], history)
    waves = Waves(nodes, places, history)
    clerks = Clerks(nodes, places, waves)
    kind = KnownLimits if settings["known_limits"] else Outages if settings["outage"] else Episodes
    episodes = kind(nodes, places, waves, Storm(nodes, network, rng, clerks.ambush), rng)
    if not settings["is_upgraded"]:
        history.write("first layout", **layout(episodes.whole))
    clients = clerks.start_tellers(stop)
    if settings["is_upgraded"]:
        batches = upgrade.run_the_release(waves, episodes.storm, new_binary)
        episodes.heal()
        clients += [crew.start(waves.read, batch) for batch in batches]
    if settings["has_nights"]:
        clients += [crew.start(loads.nights.keep_running, clerks, stop)]
    launchers = [] if settings["has_nights"] else [crew.start(waves.keep_launching, stop)]
    if name := settings["only_load"]:
        clients += [crew.start(getattr(loads, name).keep_running, clerks, stop)]
    elif settings["tellers"]:
        clients += [crew.start(errands.keep_running, waves, stop)]
        clients += [crew.start(load.keep_running, clerks, stop) for load in loads.SHARING]
    if settings["has_extra_loads"]:
        clients += [crew.start(load.keep_running, clerks, stop) for load in loads.EXTRA]
    if settings["has_schedules"]:
        clients += [crew.start(loads.schedules.keep_running, clerks, stop)]
    if settings["has_finding"]:
        clients += [crew.start(loads.finding.keep_running, clerks, stop)]
    clients += clerks.start(stop)
    try:
        time.sleep(2)
        episodes.run()
        history.wait_for(settings["least_events"], 2 * CALM_S)
    finally:
        stop.set()
    for launcher in launchers:
        launcher.join()
    clerks.try_valid_token()
    episodes.settle(clients + waves.veterans)
    auditor = crew.start(audit_unless_stalled, nodes, places, waves, clerks, episodes)
    episodes.expect(
        "settled", crew.finish([auditor], 3 * CALM_S), "the last commands did not return"
    )
    return episodes.backups


def audit_unless_stalled(*args):
    try:
        audit(*args)
    except Stalled:
        pass


@contextlib.contextmanager
def watched_nodes(settings, history, logs):
    """Yields a cluster that has yet to be created. Afterwards only its logs are left."""
    folder, is_over = Path(tempfile.mkdtemp(prefix="waypoint-check-")), threading.Event()
    nodes = (PoweredNodes if settings["power_cuts"] else Nodes)(settings, folder, history)

    def watch():
        while not is_over.wait(0.5):
            nodes.watch()

    try:
        crew.start(watch)
        yield nodes
    finally:
        is_over.set()
        nodes.watch()
        nodes._closed = True
        nodes.kill(*nodes._running)
        logs.mkdir(parents=True, exist_ok=True)
        for file in [*folder.glob("*.log"), *folder.glob("cluster/cluster.json")]:
            shutil.copy(file, logs)
        nodes.release_disks()
        shutil.rmtree(folder, ignore_errors=True)


def record(settings, path):
    """Writes the history to `path`, and the nodes' logs into a folder beside it."""
    history, logs, new_binary = History(path), path.with_suffix(".logs"), os.environ["WAYPOINT"]
    history.write("run", **settings)
    keep_bookmarks_apart()
    if settings["is_upgraded"]:
        os.environ["WAYPOINT"] = os.environ["WAYPOINT_RELEASED"]
    with contextlib.closing(history), contextlib.ExitStack() as clusters:
        try:
            network, nodes = (
                Network(),
                clusters.enter_context(watched_nodes(settings, history, logs)),
            )
            nodes.create()
            if taken := drive(nodes, history, network, new_binary):
                nodes.kill(*nodes._running)
                backup = random.Random(settings["seed"]).choice(taken)
                restored = clusters.enter_context(
                    watched_nodes(settings | {"nodes": 3}, history, logs / "restored")
                )
                backups.finish_restored(restored, backup, read(path), nodes.token)
        except Stalled:
            time.sleep(settings.get("hold_s", 0))
        finally:
            crew.aborted.set()
    if crew.errors:
        raise RuntimeError(f"the check itself failed:\n{crew.errors[0]}")
