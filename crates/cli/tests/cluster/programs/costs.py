"""Small programs whose cost is read from the cluster's counters. Each is named by its argument."""

from waypoint import agent, me, now, randbytes, receive, ref, send, sleep, spawn, travel


def wander(hops, stops):
    """Ends at the last of the stops, however many hops it makes."""
    for left in range(hops, 0, -1):
        travel(stops[-1 - (left - 1) % len(stops)])


def echo(hops, place):
    wander(hops, [f"depot-{(place + step) % 4}" for step in (1, 2, 3, 0)])
    while (sender := receive()) is not None:
        send(sender, "heard")


def exchange(hops, rounds, place):
    """Returns the seconds that each message and its answer took."""
    receiver, seconds = spawn(echo, hops, place), []
    for _ in range(rounds):
        start = now()
        send(receiver, me())
        receive()
        seconds.append(now() - start)
    send(receiver, None)
    return seconds


class Desk:
    def settle(self, place):
        travel(f"depot-{place}")

    def ask(self):
        pass


def calls(rounds, place):
    desk, seconds = ref(Desk()), []
    desk.settle(place)
    for _ in range(rounds):
        start = now()
        desk.ask()
        seconds.append(now() - start)
    return seconds


def tour(hops):
    wander(hops, ["depot-1", "depot-2"])


def courier(cargo):
    tour(10)
    return len(cargo)


def linger():
    """Stays while any further copy is sent."""
    for _ in range(12):
        sleep(0.1)


def holder(size, is_handed_over):
    """Makes its cargo in the very step in which its callee sets out."""
    cargo = randbytes(size)
    agent(courier, cargo if is_handed_over else b"")
    receive()
    linger()
    return len(cargo)


def keeper(size, hops):
    """Is durable before its callee sets out, and needs its cargo afterwards."""
    cargo = randbytes(size)
    receive()
    linger()
    agent(tour, hops).join()
    return len(cargo)


def chatter(rounds, place):
    """Like `exchange`, but keeps no times, which would be stored again with each step."""
    receiver = spawn(echo, 1, place)
    for _ in range(rounds):
        send(receiver, me())
        receive()
    send(receiver, None)


def crowd(pairs, rounds):
    def pair(number):
        travel(f"depot-{number % 4}")
        chatter(rounds, number + 1)

    for handle in [spawn(pair, number) for number in range(pairs)]:
        handle.join()


def main(name, *arguments):
    programs = [exchange, chatter, calls, tour, holder, keeper, crowd]
    return {each.__name__: each for each in programs}[name](*arguments)
