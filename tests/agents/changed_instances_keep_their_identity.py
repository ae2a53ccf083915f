import dataclasses
import functools

from waypoint import ref, spawn, travel


class Depot:
    def __init__(self):
        self.visits = 0

    @functools.cached_property
    def label(self):
        return "NORTH"

    def visit(self):
        self.visits += 1
        return self


@dataclasses.dataclass
class Count:
    number: int


@dataclasses.dataclass(frozen=True)
class Leg:
    start: Depot


NORTH, COUNT = Depot(), Count(0)
RATES = {Depot(): 0 for _ in range(20)} | {NORTH: 3, (NORTH, 1): 4, Leg(NORTH): 5, NORTH.visit: 6}


def count(number):
    COUNT.number = number
    return COUNT


def main():
    print(RATES.get(spawn(lambda: NORTH.label and NORTH).join()))
    got, keyed = spawn(lambda: (NORTH.visit(), dict(RATES))).join()
    for _ in range(2):
        print(got.visits, NORTH.visits, hash(got) == hash(NORTH))
        print([RATES.get(key) for key in (got, (got, 1), Leg(got), got.visit)], keyed[NORTH], keyed == RATES)
        travel("depot-1")
    print(spawn(lambda it: (it.visits, RATES[it]), got).join(), ref(Depot()).visit() is NORTH)
    # What is compared by its contents stays a plain copy.
    print(spawn(count, 1).join() in [spawn(count, 2).join(), COUNT])
