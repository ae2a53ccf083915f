from waypoint import Deadlock, Moved, me, move, receive, send, spawn, travel


def echo():
    travel("depot-2")
    sender, cargo = receive()
    send(sender, cargo)
    try:
        len(cargo)
    except Moved:
        return "the mark came along"


def main():
    child, cargo = spawn(echo), move([1])
    send(child, (me(), cargo))
    print(receive(), child.join())
    try:
        receive(timeout=0)
    except TimeoutError:
        print("empty")
    try:
        me().join()
    except Deadlock:
        print("deadlock")
