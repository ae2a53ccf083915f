"""Agents that wander through places that may be lost, and then settle where nothing can befall them.

Nobody here waits for anything but an end, so the launch ends whoever is lost.
"""

from waypoint import AgentFailed, agent, here, me, random, receive, send, sleep, spawn, travel

from roaming import wander
from trail import Trail


def walk(launch, name, route, towns, pause, talks):
    trail = Trail(launch, name)
    for number, place in enumerate(route):
        wander(place)
        if talks:
            send(me(), number)
        if here() in towns:
            trail.mark("visit")
        if talks and number % 2:
            assert (receive(), receive()) == (number - 1, number), "a message was lost"
        if pause:
            sleep(pause * random())
    travel(towns[0])
    trail.mark("settled")


def main(launch, own_route, children, towns, pause):
    handles = []
    for number, (is_spawned, talks, route) in enumerate(children):
        start = spawn if is_spawned else agent
        handles.append(start(walk, launch, f"child{number}", route, towns, pause, talks))
        sleep(pause * random())
    walk(launch, "main", own_route, towns, pause, False)
    lost = []
    for number, handle in enumerate(handles):
        try:
            handle.join()
        except AgentFailed:
            lost.append(f"child{number}")
    return lost
