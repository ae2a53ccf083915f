"""Waits on disk with much data, until the time in its place's row `open`. Then it moves."""

from waypoint import here, me, now, places, rebind, receive, ref, send, sleep, sleep_until, spawn, travel

stock = rebind("scratch")


class Catalogue:
    def __init__(self):
        self.text = "x" * 4_000_000

    def size(self):
        return len(self.text)


def until_open(receiver=None):
    while not stock.get("open"):
        sleep(1)
    sleep_until(stock.get("open"))
    if receiver:
        send(receiver, "open")


def wait(kind):
    if kind == "retry":
        sleep(0)
        assert stock.get("open")
    elif kind == "message":
        spawn(until_open, me())
        receive()
    elif kind == "timer":
        while not stock.get("open"):
            sleep(30 - now() % 30)
    elif kind == "cancel":
        receive()
    else:
        spawn(until_open).join()


def main(kind):
    manifest = "" if kind in ("print", "call") else "x" * 4_000_000
    server = ref(Catalogue()) if kind == "call" else None
    for _ in range(50 if kind == "print" else 0):
        print(("." * 99 + "\n") * 10_000, end="")
        sleep(0)
    stock.add("ready", 1)
    if kind == "cancel":
        try:
            wait(kind)
        finally:
            move_on()
    wait(kind)
    move_on()
    return server.size() if kind == "call" else len(manifest)


def move_on():
    stock.add("awake", 1)
    travel(places()[places().index(here()) - 1])
    stock.add("moved", 1)
