import random
from random import choices

from waypoint import agent, go, here, sleep, travel


def sample():
    return tuple(choices(range(1000), k=5))


def at_once():
    travel("depot-1")
    return random.random()


def after_a_test():
    if go("depot-1"):
        if here() == "nowhere":
            print("never")
        return tuple([sample() for _ in range(2)])


def in_a_branch():
    travel("depot-1")
    if here() == "nowhere":
        return random.random()
    elif here() == "depot-1":
        return random.Random(5).random()
    return random.random()


def if_refused():
    while not go("depot-1"):
        sleep(random.random())
    return [random.random() for depot in ["north"] if depot == here()]


def with_the_state_put_back():
    travel("depot-1")
    state = random.getstate()
    random.random()
    random.setstate(state)


def for_each(count, rows):
    travel("depot-1")
    for _ in range(count):
        random.random()
    for _ in enumerate(rows.items()):
        random.random()
    return [random.random() for _ in range(len(rows))]


def after_filling():
    rows = []
    travel("depot-1")
    rows.append(1)
    return tuple([random.random() for _ in rows])


def main():
    first = random.Random(1).random()
    for draw in at_once, after_a_test, after_filling, lambda: travel("depot-1") or random.random():
        runs = []
        for _ in range(2):
            random.seed(1)
            runs.append([child.join() for child in [agent(draw) for _ in range(3)]] + [random.random()])
        print(len(set(runs[0])), runs[0] == runs[1], runs[0][0] == first)
    for function in in_a_branch, if_refused, with_the_state_put_back, lambda: for_each(0, {}):
        random.seed(1)
        agent(function)
        print(random.random() == first)
