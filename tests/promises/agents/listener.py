"""Receives one value from outside at each stop."""

from waypoint import receive, travel


def main(route):
    heard = []
    for place in route:
        travel(place)
        heard.append(receive())
    return heard
