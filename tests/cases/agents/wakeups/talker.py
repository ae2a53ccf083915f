"""Is given large answers, and keeps them or passes them on."""

from waypoint import me, receive, resource, send, sleep, spawn, travel


def echo(parent):
    travel("depot-1")
    for _ in range(4):
        send(parent, receive())


def trade():
    child = spawn(echo, me())
    travel("depot-2")
    for _ in range(4):
        send(child, bytes(1_000_000))
        assert len(receive()) == 1_000_000


def read():
    table = resource("scratch")
    travel("depot-1")
    first = table.get("manifest")
    sleep(0)
    assert len(first) + len(table.get("manifest")) == 8_000_000


def main(kind):
    {"trade": trade, "read": read}[kind]()
