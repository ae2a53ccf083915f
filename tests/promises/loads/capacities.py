"""One place is full throughout, and another is full and has room in turn, several times a second."""

import time

import harness


def keep_running(clerks, stop):
    rng, places = clerks.rng("capacities"), clerks.places

    def set_capacity(place, capacity):
        args = ["place", "set", place, "--capacity", capacity]
        clerks.nodes.run("capacity", *args, place=place, capacity=capacity)

    set_capacity(places.shut, 0)
    while not stop.is_set():
        for capacity in (0, harness.UNLIMITED):
            set_capacity(places.fickle, capacity)
            time.sleep(rng.uniform(0, 0.2))
    set_capacity(places.shut, harness.UNLIMITED)
