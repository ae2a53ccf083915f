"""Sends far more than a mailbox holds, and spawns more children than one credit allows. No run may fail."""

from waypoint import me, receive, send, sleep, spawn, travel

from trail import Trail


def sender(launch, name, receiver, route, burst):
    trail = Trail(launch, name)
    for stop, place in enumerate(route):
        for number in range(burst):
            send(receiver, (name, stop * burst + number))
        travel(place)
        trail.mark("visit")


def main(launch, routes, burst, budget, place, children):
    trail = Trail(launch, "main")
    expected = {f"sender{number}": 0 for number in range(len(routes))}
    for name, route in zip(expected, routes):
        spawn(sender, launch, name, me(), route, burst)
    for _ in range(children):
        spawn(sleep, 0)
    # This one keeps within the budget, so it ends however full the others have made the mailbox.
    spawn(sender, launch, "modest", me(), [place], budget).join()
    expected["modest"] = 0
    travel(place)
    for _ in range(budget + burst * sum(map(len, routes))):
        name, number = receive()
        assert number == expected[name], f"{name} sent {expected[name]} before {number}"
        expected[name] += 1
    trail.mark("received")
    return sum(expected.values())
