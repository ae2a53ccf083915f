"""Couriers sign the book at each depot, and report each visit to their dispatcher."""

from waypoint import me, rebind, receive, send, sleep, spawn, travel

book = rebind("manifests")


def courier(dispatcher, name, first, stops):
    for stop in range(stops):
        travel(f"depot-{(first + stop) % 6}")
        send(dispatcher, (name, stop, book.add(name, 1)))
        sleep(0.02)


def main(number, stops):
    names = [f"{number}/{side}" for side in "ab"]
    for first, name in enumerate(names):
        spawn(courier, me(), name, number + first, stops)
    reports = [receive() for _ in range(2 * stops)]
    return [[[stop, count] for who, stop, count in reports if who == name] for name in names]
