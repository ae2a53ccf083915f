"""Numbered messages from senders that move between sends, to a receiver that moves too."""

from waypoint import me, receive, send, spawn, travel

from trail import Trail


def sender(launch, name, receiver, route, burst, padding):
    trail = Trail(launch, name)
    number = 0
    for place in route:
        travel(place)
        trail.mark("visit")
        for _ in range(burst):
            send(receiver, (name, number, bytes(padding)))
            number += 1


def next_message(timeout):
    while True:
        try:
            return receive(timeout)
        except TimeoutError:
            pass


def main(launch, routes, burst, padding, own_route, timeout, dead_letters):
    trail = Trail(launch, "main")
    expected = {f"sender{number}": 0 for number in range(len(routes))}
    senders = [
        spawn(sender, launch, name, me(), route, burst, padding)
        for name, route in zip(expected, routes)
    ]
    for count in range(burst * sum(map(len, routes))):
        if count % burst == 0:
            travel(own_route[count // burst % len(own_route)])
        name, number, _ = next_message(timeout)
        assert number == expected[name], f"{name} sent {expected[name]} before {number}"
        expected[name] += 1
        trail.mark("received")
    for handle in senders:
        handle.join()
    for number in range(dead_letters):
        send(senders[0], number)
    try:
        extra = receive(0.05)
    except TimeoutError:
        return list(expected.values())
    raise AssertionError(f"received {extra} twice")
