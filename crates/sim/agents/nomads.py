"""Agents and a server that are born at places that may retire, and keep talking as they wander.

Their mailboxes stay where they were born, so every handle here outlives its home.
"""

from waypoint import me, random, receive, ref, send, sleep, spawn, travel

from roaming import wander
from trail import Trail


class Tally:
    def __init__(self):
        self.counts = {}

    def settle(self, place):
        travel(place)

    def count(self, name):
        self.counts[name] = self.counts.get(name, 0) + 1
        return self.counts[name]


def nomad(launch, name, chief, tally, route, pause, town):
    for number, place in enumerate(route, 1):
        send(chief, (name, number, me()))
        wander(place)
        assert tally.count(name) == number, "a call was lost or doubled"
        sleep(pause * random())
        assert receive() == number, "an answer is out of turn"
    travel(town)
    Trail(launch, name).mark("settled")
    return name


def main(launch, routes, pause, town):
    tally = ref(Tally())
    tally.settle(town)
    nomads, heard = [], {}
    for number, route in enumerate(routes):
        wander(route[0])
        nomads.append(spawn(nomad, launch, f"nomad{number}", me(), tally, route, pause, town))
    travel(town)
    for _ in range(sum(map(len, routes))):
        name, number, sender = receive()
        assert number == heard.get(name, 0) + 1, f"{name}'s message {number} is out of turn"
        heard[name] = number
        send(sender, number)
    return [heard[handle.join()] for handle in nomads]
