"""Agents in every kind of wait, which only a kill can end."""

from waypoint import agent, receive, ref, sleep, spawn, travel

from trail import Trail, burn


class Sleeper:
    def doze(self):
        sleep(1e6)


def wander(launch, route):
    trail = Trail(launch, "wanderer")
    for place in route:
        travel(place)
        trail.mark("visit")
    while True:
        for place in route:
            travel(place)
            sleep(0.7)


def listen(place):
    travel(place)
    receive()


def toil(place, work):
    """The kill may come in the middle of its step."""
    travel(place)
    burn(work)
    sleep(1e6)


def call(server):
    server.doze()


def main(launch, route, work):
    wanderer = spawn(wander, launch, route)
    spawn(listen, route[0])
    spawn(toil, route[-1], work)
    spawn(call, ref(Sleeper()))
    agent(wanderer.join)
