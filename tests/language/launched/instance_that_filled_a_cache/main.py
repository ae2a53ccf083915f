"""A top-level instance whose sender has only filled one of its caches is still a key of the receiver's dict."""

from functools import cached_property

from waypoint import spawn


class Depot:
    @cached_property
    def label(self):
        return "NORTH"


NORTH = Depot()
RATES = {NORTH: 3}


def main():
    return RATES.get(spawn(lambda: NORTH.label and NORTH).join())


# CPython 3.11 gives: 3
