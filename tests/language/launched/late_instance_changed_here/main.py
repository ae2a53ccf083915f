"""An instance of a late module that its sender has not changed arrives as the receiver's own."""

from waypoint import spawn


def choose():
    import depots
    return depots.NORTH


def main():
    import depots
    child = spawn(choose)
    depots.NORTH.visits += 1
    return child.join() in [depots.NORTH]


# CPython 3.11 gives: true
