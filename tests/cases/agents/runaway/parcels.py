"""Correct programs that need much room. `main` is told which to run."""

from waypoint import randbytes, rebind, receive, send, sleep, spawn, travel


def _take(there, count):
    travel(there)
    return sum(len(receive()) for _ in range(count))


def post(there, count, size):
    child = spawn(_take, there, count)
    sleep(2)
    for _ in range(count):
        send(child, bytes(size))
        sleep(0.05)
    return child.join()


def _deliver(there, parcel):
    travel(there)
    return len(parcel)


def carry(there, count, size):
    sleep(2)
    children = []
    for _ in range(count):
        children.append(spawn(_deliver, there, bytes(size)))
        sleep(0.05)
    return sum(child.join() for child in children)


def grow(size):
    while not rebind("inventory").get("go"):
        sleep(0.5)
    cargo = randbytes(size)
    sleep(0.1)
    return spawn(len, cargo).join()


def main(name, *args):
    return globals()[name](*args)
