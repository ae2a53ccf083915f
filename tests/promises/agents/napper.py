"""Sleeps, hops once, and returns what it was given."""

from waypoint import sleep, travel


def main(seconds, place, value):
    sleep(seconds)
    travel(place)
    return value
