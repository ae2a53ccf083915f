"""Leaves its home, and tells it nothing until it asks for one value from outside."""

from waypoint import receive, sleep, travel


def main(place, seconds):
    travel(place)
    sleep(seconds)
    return receive()
