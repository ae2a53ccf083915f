"""A fan-out: one child for each depot, all at once, and a `join` for each answer.

    waypoint run examples/fan_out.py
"""

from waypoint import here, places, rebind, spawn, travel

stock = rebind("inventory")


def deliver(depot, pallets):
    travel(depot)
    return here(), stock.add("pallets", pallets)


def main():
    # `spawn` never waits, so the children are all on their way before the first `join`.
    children = [spawn(deliver, depot, 10 + number) for number, depot in enumerate(places())]

    # A handle works wherever its agent has gone. Had a child failed, `join` would raise AgentFailed.
    for child in children:
        depot, pallets = child.join()
        print(f"{depot} now has {pallets} pallets")
    print(f"and I never left {here()}")
