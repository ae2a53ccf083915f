"""At each stop, reads the time, works, and takes the place's next number."""

from waypoint import now, rebind, travel

board = rebind("manifests")


def main(stops):
    entries = []
    for place, work in stops:
        travel(place)
        time = now()
        for _ in range(work):
            pass
        entries.append([place, board.add("chronicle", 1), time])
    return entries
