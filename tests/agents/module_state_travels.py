import functools

import waypoint
from waypoint import agent, move, ref, spawn, travel

TABLE = {"rates": [1, 2]}
ERROR = ValueError("made once")
NUMBERS = (number for number in range(10))
next(NUMBERS)
visits = 0
held = None
REFUSED = []
for name in ["here", "places", "me", "receive"]:
    try:
        getattr(waypoint, name)()
    except RuntimeError:
        REFUSED.append(name)


class Shared:
    count = 0

    def change(self):
        return change()


@functools.cache
def square(number):
    print("computing", number)
    return number * number


def change():
    global visits
    visits += 1
    Shared.count += 1
    TABLE["rates"].append(visits)
    return visits, Shared().count, len(TABLE["rates"]), next(NUMBERS)


def change_hop_change():
    change()
    travel("depot-2")
    return change(), change()


def wander():
    travel("depot-2")
    yield "arrived"
    yield "more"


WANDERER = wander()


def use_held():
    return held[0], next(held[1])


def main():
    global held
    print(__name__, REFUSED)
    rates = TABLE["rates"]
    print("before a hop", change(), square(3))
    travel("depot-1")
    print("after it", change(), square(3), rates is TABLE["rates"], rates)

    child = spawn(change)
    print("maker", change(), change())
    print("child", child.join())

    server = ref(Shared())
    print("server", server.change(), server.change(), "maker", visits)

    print("no hop", agent(change).join(), "caller", visits)
    print("hop", agent(change_hop_change).join(), "caller", change())

    # What only the module state reaches is copied, even if it would otherwise move.
    held = [move(["token"]), (letter for letter in "abc")]
    next(held[1])
    print("held", spawn(use_held).join(), use_held())
    spawn(len, held[0]).join()
    try:
        len(held[0])
    except waypoint.Moved:
        print("an argument moves")

    # A generator whose frame leaves with a hop cannot also stay.
    print(agent(lambda: list(WANDERER)).join())
    try:
        next(WANDERER)
    except waypoint.Moved:
        print("the generator has left")

    for bind in (move, ref):
        try:
            bind(rates)
        except TypeError as error:
            print(error)
    try:
        raise ERROR
    except ValueError as error:
        travel("depot-2")
        print(error is ERROR, ERROR.__traceback__ is not None)
