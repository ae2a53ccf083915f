"""Numbered calls from moving callers to a moving server, and to a table that is left behind."""

from waypoint import Deadlock, here, ref, resource, spawn, travel

from trail import Trail


class Ledger:
    def __init__(self, launch, route):
        self.trail = Trail(launch, "server")
        self.route = route
        self.expected = {}
        self.total = 0

    def record(self, caller, number):
        assert number == self.expected.get(caller, 0), f"{caller}'s call {number} is out of turn"
        self.expected[caller] = number + 1
        place = self.route[self.total % len(self.route)]
        if place != here():
            travel(place)
        self.trail.mark("served")
        self.total += 1
        return self.total

    def complain(self):
        raise KeyError("the server lives on")

    def call_back(self, itself):
        try:
            itself.complain()
        except Deadlock:
            return True


def caller(launch, name, ledger, table, route):
    trail = Trail(launch, name)
    totals = []
    for number, place in enumerate(route):
        travel(place)
        totals.append(ledger.record(name, number))
        assert table.add(f"{launch} {name}", 1) == number + 1
        trail.mark("called")
    return totals


def main(launch, routes, server_route):
    ledger = ref(Ledger(launch, server_route))
    table = resource("scratch")
    callers = [
        spawn(caller, launch, f"caller{number}", ledger, table, route)
        for number, route in enumerate(routes)
    ]
    try:
        ledger.complain()
    except KeyError:
        assert ledger.call_back(ledger)
    return sorted(total for handle in callers for total in handle.join())
