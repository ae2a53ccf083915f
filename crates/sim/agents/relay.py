"""Handles that are passed from one moving agent to the next, and servers that refer to each other."""

from waypoint import Deadlock, Moved, me, move, receive, ref, send, spawn, travel

from trail import Trail


class Knot:
    def __init__(self):
        self.count = 0

    def tie(self, other):
        self.other = other

    def pull(self, place, times):
        """Each pull moves the knot. A second time round, the call meets itself."""
        travel(place)
        if times:
            return self.other.pull(place, times - 1)
        self.count += 1
        return self.count


def runner(launch, name, route):
    trail = Trail(launch, name)
    listener, knot, baton, others = receive()
    for place in route:
        travel(place)
        baton.append(knot.pull(place, 1))
        send(listener, (name, baton[-1]))
        trail.mark("ran")
    send(others[0], (listener, knot, baton, others[1:]))
    try:
        len(baton)
    except Moved:
        return
    raise AssertionError("the baton was copied")


def main(launch, routes, own_route):
    trail = Trail(launch, "main")
    first, second = ref(Knot()), ref(Knot())
    first.tie(second)
    second.tie(first)
    try:
        first.pull(own_route[0], 2)
    except Deadlock:
        trail.mark("untangled")
    runners = [spawn(runner, launch, f"runner{n}", route) for n, route in enumerate(routes)]
    listener = spawn(listen, launch, own_route, sum(map(len, routes)))
    send(runners[0], (listener, first, move([]), runners[1:] + [me()]))
    _, _, baton, _ = receive()
    return [baton, listener.join()]


def listen(launch, route, count):
    """The language orders each runner's messages, but not those of different runners."""
    trail, heard, latest = Trail(launch, "listener"), [], {}
    for turn in range(count):
        travel(route[turn % len(route)])
        name, number = receive()
        assert number > latest.get(name, 0), f"{name}'s message {number} was overtaken"
        latest[name] = number
        heard.append(number)
        trail.mark("received")
    return sorted(heard)
