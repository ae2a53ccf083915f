"""After `getstate`, a generator that was never seeded repeats that state for its owner and for the next child only."""

import copy
import random

from waypoint import agent, spawn, travel

BUILT = random.Random()


def distinct(draw, *args):
    children = [spawn(draw, *args) for _ in range(4)]
    return len({child.join() for child in children})


def main():
    BUILT.getstate()
    print(distinct(lambda: BUILT.random()))
    own = random.Random()
    twin = copy.deepcopy(own)
    print(distinct(own.getrandbits, 64), distinct(own.getstate), distinct(twin.random), own.random() == twin.random())
    own.gauss()
    print(distinct(own.gauss))
    for _ in range(2):
        twin.setstate(own.getstate())
        print(spawn(own.random).join() == twin.random())
    twin.setstate(own.getstate())
    print(spawn(lambda: spawn(own.random).join()).join() == twin.random())
    twin.setstate(own.getstate())
    print(agent(lambda: travel("depot-1") or own.random()).join() == twin.random())
    own.seed(1)
    own.getstate()
    print(distinct(own.random))
