"""Begins a run on the released binary, and kills it under load. The new binary has to finish its work."""

import os
import threading

import crew


def run_the_release(waves, storm, new_binary):
    """Returns the batches that the release has acknowledged. A third of them have been read."""
    nodes, rng, stop, batches = waves.nodes, waves.rng("release"), threading.Event(), []

    def keep_launching():
        while not stop.wait(0.2):
            batch = f"old{len(batches)}"
            launch(batch)
            if len(batches) % 3 == 0:
                waves.read(batch)

    def launch(batch):
        waves.program(batch, has_keepsake=True)
        launches = waves.launches(rng, batch, nodes.settings["wave_size"], has_keepsake=True)
        nodes.history.write("wave", batch=batch, fate="plain", launches=launches, rivals=[])
        waves.launch("launch", batch, launches)
        batches.append(batch)

    launcher = crew.start(keep_launching)
    storm.blow(6)
    stop.set()
    launcher.join()
    launch("last")
    nodes.note("kill all")
    nodes.kill(*nodes.nodes)
    os.environ["WAYPOINT"] = new_binary
    nodes.history.write("upgraded", batches=batches)
    return batches
