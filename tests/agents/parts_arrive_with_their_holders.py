"""A message that holds a top-level instance and a part of it keeps their sharing, whether or not the sender has changed it."""

from array import array
from collections import OrderedDict, deque
from types import SimpleNamespace

from waypoint import me, receive, send, spawn

QUEUE, CODES, ORDER = deque([1, 2]), array("b", [1, 2]), OrderedDict(a=1)
DEPOT = SimpleNamespace(shelves=[[1], [2]])


def bundle():
    return QUEUE, iter(QUEUE), reversed(QUEUE), CODES, iter(CODES), ORDER, ORDER.values(), DEPOT, iter(DEPOT.shelves[0]), vars(DEPOT)


def show(number, queue, forwards, backwards, codes, each_code, order, values, depot, first_shelf, attributes):
    queue[0] = queue[-1] = codes[0] = order["a"] = depot.shelves[0][0] = number
    print(next(forwards), next(backwards), next(each_code), *values, next(first_shelf), attributes is vars(depot))


def main():
    spawn(lambda: show(6, *spawn(bundle).join())).join()
    for number in 7, 8:
        send(me(), bundle())
        show(number, *receive())
    show(9, *spawn(bundle).join())
    send(me(), DEPOT.shelves)
    print(receive() is DEPOT.shelves)
