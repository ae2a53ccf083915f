"""A set never keeps an instance and drops the copy that has a child's changes."""

from waypoint import spawn


class Tally:
    units = 0

    def add(self):
        self.units += 5
        return self


TALLY = Tally()


def main():
    return sum(it.units for it in {TALLY, spawn(TALLY.add).join()})


# It may be `Unsupported`.
# CPython 3.11 gives: 5
