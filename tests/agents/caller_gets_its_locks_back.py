from threading import Lock

from waypoint import agent, travel

STOCK, CLAIM = Lock(), Lock()


class Holding:
    def __enter__(self):
        STOCK.acquire()

    def __exit__(self, *_):
        STOCK.release()


def by_hand():
    STOCK.acquire()
    try:
        travel("depot-1")
    finally:
        STOCK.release()


def by_a_manager():
    with Holding():
        travel("depot-1")


def for_good():
    CLAIM.acquire()
    by_hand()


def main():
    for work in by_hand, by_a_manager, for_good:
        agent(work).join()
        print(STOCK.locked(), CLAIM.locked())
