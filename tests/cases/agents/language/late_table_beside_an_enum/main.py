"""An agent can make many children after it has imported a large table of instances, from a module that imports `enum`."""

from waypoint import spawn


def main():
    import catalogue
    return sum([child.join() for child in [spawn(lambda: catalogue.ITEMS[7].weight) for _ in range(1000)]])


# CPython 3.11 gives: 7000
