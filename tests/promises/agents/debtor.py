"""Borrows, counts its stops in a global, and fails at a gate whose row is missing. It repays if it is cancelled."""

from waypoint import Cancelled, here, rebind, travel

board = rebind("manifests")
total = 0


def main(name, gate, route):
    global total
    home = here()
    board.add(f"debt/{name}", 1)
    try:
        for place in route:
            total += 1
            travel(place)
        if not board.get(gate):
            raise KeyError("the gate is shut")
    except Cancelled:
        travel(home)
        print("owes", board.add(f"debt/{name}", -1))
        raise
    return total
