"""A roving supervisor: counters report to it by message while it makes its own rounds.

    waypoint run examples/supervisor.py
"""

from waypoint import here, me, places, receive, send, spawn, travel

AISLES = 3


def counter(depot, supervisor):
    travel(depot)
    for aisle in range(1, AISLES + 1):
        # A handle names an agent, not a place: the counter need not know where the supervisor is.
        send(supervisor, (here(), aisle))


def main():
    depots = places()
    for depot in depots:
        spawn(counter, depot, me())

    counted: dict[str, list[int]] = {depot: [] for depot in depots}
    for stop in depots * AISLES:
        travel(stop)
        depot, aisle = receive()
        counted[depot].append(aisle)

    # Different counters' messages interleave. Each one's arrive once, in the order it sent them.
    for depot, aisles in counted.items():
        print(f"{depot} counted aisles {aisles}")
