"""Prints the bytes, and the seconds of a first save, a hop and a visit alone, with pickle."""

import gc
import pickle
import sys
import time

from state import VISITS, make

count, visit, rounds = int(sys.argv[1]), VISITS[sys.argv[2]], int(sys.argv[3])
gc.disable()
records = make(count)
image = pickle.dumps(records, 5)


def mean_seconds(work):
    start = time.perf_counter()
    for number in range(rounds):
        work(number)
    return (time.perf_counter() - start) / rounds


def hop(number):
    global image
    restored = pickle.loads(image)
    visit(restored, number)
    image = pickle.dumps(restored, 5)


first_save_seconds = mean_seconds(lambda _: pickle.dumps(records, 5))
hop_seconds = mean_seconds(hop)
visit_seconds = mean_seconds(lambda number: visit(records, number))
print(len(image), first_save_seconds, hop_seconds, visit_seconds)
