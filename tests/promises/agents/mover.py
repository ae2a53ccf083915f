"""Stores a row in a table that may be dropped at any moment, and goes on working in the same step."""

from waypoint import NoSuchResource, rebind


def main(table):
    try:
        rebind(table).put("moved", 1)
    except NoSuchResource:
        return "no table"
    for _ in range(10_000_000):
        pass
    return "stored"
