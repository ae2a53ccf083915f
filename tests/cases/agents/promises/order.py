"""`main` prints a line and sends a message, once a row says so. Its child prints a line five seconds after that."""

from waypoint import rebind, receive, send, sleep, spawn, travel


def child():
    travel("depot-1")
    order = receive()
    sleep(5)
    print("confirmed", order)


def main():
    handle = spawn(child)
    travel("depot-0")
    print("start")
    while not rebind("inventory").get("go"):
        sleep(0.1)
    print("ordered 1")
    send(handle, 1)
    return handle.join()
