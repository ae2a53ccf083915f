"""The second owner's small, urgent agent."""

from waypoint import here, travel


def main(stops: list[str]) -> list[str]:
    visited = []
    for stop in stops:
        travel(stop)
        visited.append(here())
    return visited
