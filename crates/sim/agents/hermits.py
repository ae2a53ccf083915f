"""Castaways that talk to themselves wherever they stop, so that places are lost while they talk."""

from waypoint import AgentFailed, agent, here, me, random, receive, send, sleep, spawn, travel

from roaming import wander
from trail import Trail

REMARKS = 40


def walk(launch, name, route, towns):
    trail, heard = Trail(launch, name), 0
    for stop, place in enumerate(route, 1):
        wander(place)
        for _ in range(REMARKS):
            send(me(), heard + 1)
            heard = receive()
        assert heard == stop * REMARKS, "a step was lost or doubled"
        if here() in towns:
            trail.mark("visit")
    travel(towns[0])
    trail.mark("settled")


def main(launch, own_route, children, towns, pause):
    handles = []
    for number, (is_spawned, _, route) in enumerate(children):
        start = spawn if is_spawned else agent
        handles.append(start(walk, launch, f"child{number}", route, towns))
        sleep(pause * random())
    walk(launch, "main", own_route, towns)
    lost = []
    for number, handle in enumerate(handles):
        try:
            handle.join()
        except AgentFailed:
            lost.append(f"child{number}")
    return lost
