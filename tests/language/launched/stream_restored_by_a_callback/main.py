"""A stream that an inner agent restores after its hop, through a `setattr` in an `ExitStack`, is put back for its caller."""

import io
import sys
from contextlib import ExitStack

from waypoint import agent, places, travel


def leave():
    with ExitStack() as stack:
        stack.callback(setattr, sys, "stdout", sys.stdout)
        sys.stdout = io.StringIO()
        travel(places()[1])


def main():
    old = sys.stdout
    agent(leave).join()
    return sys.stdout is old


# CPython 3.11 gives: true
