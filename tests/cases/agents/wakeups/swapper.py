"""Goes to the next place with a loop of its own, once its place has the row `open`."""

from waypoint import go, here, places, rebind, sleep

stock = rebind("scratch")


def main(kind):
    stock.add("ready", 1)
    while not stock.get("open"):
        sleep(0.1)
    while not go(places()[places().index(here()) - 1]):
        sleep(0.1)
