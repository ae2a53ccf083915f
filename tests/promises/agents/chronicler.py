"""At each stop it reads the time. Then it either works and leaves a row, or counts the rows that others have left."""

from waypoint import now, rebind, travel

board = rebind("manifests")


def main(batch, name, stops):
    entries = []
    for place, work in stops:
        travel(place)
        time, count = now(), None
        if work is None:
            count = len(board.scan(f"{batch}/"))
        else:
            for _ in range(work):
                pass
            board.put(f"{batch}/{name}/{len(entries)}", 1)
        entries.append([place, time, count])
    return entries
