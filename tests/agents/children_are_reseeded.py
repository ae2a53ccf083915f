import random

from waypoint import agent, spawn, travel


def main():
    # This host's random bytes are all 0, so an unseeded generator draws 0.
    random.seed(1)
    print(spawn(random.random).join(), random.random())
    own = random.Random(1)
    print(spawn(own.random).join())
    random.seed()
    random.getstate()
    print(spawn(random.random).join(), agent(lambda: travel("depot-1") or random.random()).join() == random.random())
