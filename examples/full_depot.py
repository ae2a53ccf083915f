"""A full depot: a hop can be refused, and the agent decides what to do about it.

    waypoint cluster up demo --nodes 1 --places 4
    waypoint place set depot-1 --capacity 0 --cluster demo
    waypoint run examples/full_depot.py --cluster demo
    waypoint cluster down demo
"""

from waypoint import Refused, go, here, travel


def main():
    # `go` tries once. A refusal is falsy, and has changed nothing.
    verdict = go("depot-1")
    if verdict:
        print("depot-1 had room")
        return
    print(f"{verdict.place} is {verdict.reason}, so I am still at {here()}")

    # `travel` keeps trying while the place is full: for ever, unless it is given a timeout.
    try:
        travel("depot-1", timeout=0.5)
    except Refused:
        print("still no room, so I will unload next door")
        travel("depot-2")
    print(f"unloaded at {here()}")
