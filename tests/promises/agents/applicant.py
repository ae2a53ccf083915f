"""Fails at each gate whose row is missing, in the way that the gate names. A retry finds the row."""

from waypoint import rebind, sleep, travel

board = rebind("manifests")


def fail(how):
    if how == "KeyError":
        raise KeyError("the gate is shut")
    while how == "BudgetExceeded":
        pass
    return how.__sizeof__


def main(name, route):
    counts = []
    for index, (place, gate, how) in enumerate(route):
        travel(place)
        counts.append(board.add(f"hold/{name}/{index}/before", 1))
        if index % 2:
            sleep(0.01)
        counts.append(board.add(f"hold/{name}/{index}/at", 1))
        print(index)
        if gate and not board.get(gate):
            fail(how)
    return counts
