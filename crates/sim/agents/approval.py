"""Tells its home nothing until it looks, once, for a message from outside."""

from waypoint import receive, sleep, travel


def main(town, seconds):
    travel(town)
    sleep(seconds)
    try:
        return receive(0)
    except TimeoutError:
        return False
