import random

from waypoint import agent, spawn, travel


def main():
    first = random.Random(1).random()
    random.seed(1)
    print(spawn(random.random).join() == first, random.random() == first)
    print(spawn(random.Random(1).random).join() == first)
    random.seed()
    twin = random.Random()
    twin.setstate(random.getstate())
    first = twin.random()
    print(spawn(random.random).join() == first)
    print(agent(lambda: travel("depot-1") or random.random()).join() == first, random.random() == first)
    random.seed()
    random.gauss(0, 1)
    print(spawn(random.getstate).join()[2])
