"""The reconciliation, in small: take the shelf counts to each depot, and correct its books there.

    waypoint run examples/stocktake.py

`reconcile.py` is the same job at full weight, as `waypoint night` runs it.
"""

from waypoint import rebind, travel

stock = rebind("inventory")  # always the table of the place we are at

COUNTS = [("depot-1", "bolts", 40), ("depot-2", "nuts", 7), ("depot-1", "bolts", 38)]


def main(counts=COUNTS):
    for depot, sku, counted in counts:
        travel(depot)
        # All that happens between two waits is one atomic step. No other agent can come between
        # this read and this write, and a crash cannot make the write happen twice.
        booked = stock.get(sku, 0)
        if booked != counted:
            stock.put(sku, counted)
            print(f"{depot}: {sku} booked as {booked}, counted as {counted}")
