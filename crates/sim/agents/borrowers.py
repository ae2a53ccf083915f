"""Agents that borrow at each stop, and return everything in reverse order when they are cancelled."""

from waypoint import Cancelled, agent, here, me, receive, ref, send, sleep, spawn, travel

from trail import Trail


class Desk:
    def stamp(self, place):
        travel(place)
        sleep(0.05)
        return place


def borrow(trail, route, desk, wait, work):
    if not route:
        while True:
            wait()
    travel(route[0])
    trail.mark("borrow", work)
    try:
        borrow(trail, route[1:], desk, wait, 0)
    except Cancelled:
        send(me(), route[0])
        travel(desk.stamp(receive()))
        trail.mark("return", work)
        raise


def main(launch, routes, work):
    desk = ref(Desk())
    waits = [lambda: sleep(1e6), receive, me().join, lambda: (desk.stamp(here()), sleep(0.5))]
    for number, route in enumerate(routes[2:]):
        spawn(borrow, Trail(launch, str(number + 2)), route, desk, waits[number], work)
    borrow(Trail(launch, "0"), routes[0], desk, lambda: agent(borrow, Trail(launch, "1"), routes[1], desk, receive, 0).join(), 0)
