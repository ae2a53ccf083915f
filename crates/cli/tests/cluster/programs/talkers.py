"""Callers take numbers from a teller. All of them mostly talk."""

from waypoint import here, me, random, rebind, receive, send, sleep, spawn, travel

stock = rebind("inventory")


def teller(count):
    travel("depot-1")
    for number in range(count):
        send(receive(), number)
        assert here() == "depot-1"
        print(number)
        if number % 50 == 49:
            stock.add("fifties", 1)


def caller(desk, place, turns):
    """Returns the sum of its numbers, and how many of its coins came up heads."""
    travel(place)
    total, last, heads = 0, -1, 0
    for turn in range(turns):
        send(desk, me())
        number = receive()
        assert number > last and here() == place
        total, last = total + number, number
        if turn % 2 and random() < 0.5:
            heads += 1
            sleep(0.02)
    return total, heads


def main(turns):
    desk = spawn(teller, 3 * turns)
    callers = [spawn(caller, desk, f"depot-{place}", turns) for place in range(3)]
    return [sum(each) for each in zip(*[handle.join() for handle in callers])]
