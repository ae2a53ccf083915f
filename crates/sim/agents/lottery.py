"""Returns another value each time that its last step is taken."""

from waypoint import randbytes, sleep


def main(seconds):
    sleep(seconds)
    return randbytes(8).hex()
