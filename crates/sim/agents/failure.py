"""Fails after a tour. An exception commits its step, and an exhausted budget drops it."""

from waypoint import sleep, spawn, travel

from trail import Trail


def idle():
    pass


def linger(launch):
    Trail(launch, "child").mark("start")
    while True:
        sleep(1000)


def main(launch, route, how, has_child):
    trail = Trail(launch, "main")
    if has_child:
        spawn(linger, launch)
    for place in route:
        travel(place)
        trail.mark("visit")
    stage = "before"
    sleep(0.01)
    stage = "after"
    trail.mark("last")
    if how == "exception":
        raise ValueError(stage)
    if how == "memory":
        return len(bytes(1 << 30))
    while True:
        if how == "children":
            spawn(idle)
