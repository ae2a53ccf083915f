"""Agents that do little but talk.

Each keeps a count that a lost, doubled or stale step would spoil. Now and then it uses its place.
"""

from waypoint import here, me, random, receive, ref, send, spawn, travel

from trail import Trail


class Counter:
    def __init__(self):
        self.count = 0

    def next(self):
        self.count += 1
        return self.count


def next_message(timeout):
    while True:
        try:
            return receive(timeout)
        except TimeoutError:
            pass


def partner(launch, traveller, counter, place, count, marks_every, timeout):
    travel(place)
    trail, tokens = Trail(launch, "partner"), []
    for number in range(count):
        assert next_message(timeout) == number, "a message is out of turn"
        assert here() == place
        if number % 3 == 2:
            assert counter.next() == number // 3 + 1, "a call was lost or doubled"
        if number % marks_every == marks_every - 1:
            trail.mark("counted")
        tokens.append(random())
        send(traveller, (number, tokens[-1]))
    return tokens


def main(launch, route, burst, place, marks_every, timeout):
    trail, tokens = Trail(launch, "main"), []
    count = burst * len(route)
    other = spawn(partner, launch, me(), ref(Counter()), place, count, marks_every, timeout)
    for stop in route:
        travel(stop)
        trail.mark("visit")
        # The first half goes at once, and the rest one by one.
        first = len(tokens)
        for number in range(first, first + burst // 2):
            send(other, number)
        for number in range(first, first + burst):
            if number >= first + burst // 2:
                send(other, number)
            answered, token = receive()
            assert answered == number, "an answer is out of turn"
            tokens.append(token)
    assert other.join() == tokens, "a step was seen, and then taken again"
    return len(tokens)
