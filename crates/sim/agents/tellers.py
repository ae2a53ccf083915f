"""A teller numbers the requests of several callers.

The order of the requests is left to chance, so a step that was seen and then taken again gives some
number twice, or to somebody else. Callers wake each other within one record of the home's,
if they are there.
"""

from waypoint import AgentFailed, here, me, receive, ref, send, spawn, travel

from trail import Trail


class Ledger:
    def __init__(self):
        self.total = 0

    def add(self, number):
        self.total += number
        if number % 5 == 4:
            raise ValueError(self.total)
        return self.total


def next_message(timeout):
    while True:
        try:
            return receive(timeout)
        except TimeoutError:
            pass


def teller(launch, place, count, marks_every, timeout):
    travel(place)
    trail, served, ledger, total = Trail(launch, "teller"), {}, ref(Ledger()), 0
    for number in range(count):
        caller, name, turn = next_message(timeout)
        assert here() == place
        turns, digest = served.get(name, (0, 0))
        assert turn == turns, "a request is out of turn"
        served[name] = (turns + 1, (digest * 31 + number + 1) % 1000003)
        if number % 2:
            total += number
            try:
                assert ledger.add(number) == total, "a call was lost or doubled"
            except ValueError as error:
                assert error.args == (total,), "a call was lost or doubled"
        if number % marks_every == marks_every - 1:
            trail.mark("counted")
        send(caller, number)
    return served


def caller(name, desk, route, burst):
    turn, digest = 0, 0
    for stop in route:
        travel(stop)
        for _ in range(burst):
            send(desk, (me(), name, turn))
            turn, digest = turn + 1, (digest * 31 + receive() + 1) % 1000003
            assert here() == stop
    # A dead letter.
    send(me(), None)
    return turn, digest


def quitter(place, remarks):
    travel(place)
    for said in range(remarks):
        send(me(), said)
        receive()
    raise KeyError(said)


def main(launch, place, routes, burst, marks_every, timeout):
    count = burst * sum(len(route) for route in routes)
    desk = spawn(teller, launch, place, count, marks_every, timeout)
    callers = [spawn(caller, name, desk, route, burst) for name, route in enumerate(routes)]
    try:
        spawn(quitter, place, burst).join()
    except AgentFailed as error:
        assert f"KeyError: {burst - 1}" in str(error), "it failed in an older state"
    heard = {name: handle.join() for name, handle in enumerate(callers)}
    assert desk.join() == heard, "a step was seen, and then taken again"
    return count
