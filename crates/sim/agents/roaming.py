"""Travel among places that may be full, or gone for good."""

from waypoint import go, here, random, sleep


def wander(place):
    source = here()
    while not (verdict := go(place)):
        assert verdict.reason in ("full", "retired") and here() == source
        if verdict.permanent:
            return
        sleep(0.2 + random())
