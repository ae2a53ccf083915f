"""Each of the four rules, inside a message, a call, a reply and a result."""

from waypoint import Moved, here, move, rebind, receive, ref, send, spawn, travel


class Tally:
    def __init__(self):
        self.count = 0

    def add(self):
        self.count += 1
        return self.count, here()


def pack():
    shared = ["copied"]
    return [shared, shared], move(["moved"]), ref(Tally()), rebind("inventory")


def arrived(how, bundle):
    copies, moved, tally, stock = bundle
    copies[0].append("changed")
    print(how, copies[1], moved, tally.add(), stock.get("sign"))


def stayed(how, bundle):
    copies, moved, tally, stock = bundle
    try:
        moved = len(moved)
    except Moved:
        moved = "tombstone"
    print(how, copies[1], moved, tally.add(), stock.get("sign"))


class Desk:
    def take(self, bundle):
        travel("depot-1")
        arrived("call arrived:", bundle)

    def give(self):
        self.bundle = pack()
        return self.bundle

    def look_back(self):
        stayed("reply stayed:", self.bundle)


def listen():
    travel("depot-1")
    arrived("message arrived:", receive())


def finish():
    travel("depot-1")
    return pack()


def main():
    for place in ["depot-1", "depot-0"]:
        travel(place)
        rebind("inventory").put("sign", place)

    listener, bundle = spawn(listen), pack()
    send(listener, bundle)
    listener.join()
    stayed("message stayed:", bundle)

    desk, bundle = ref(Desk()), pack()
    desk.take(bundle)
    stayed("call stayed:", bundle)

    arrived("reply arrived:", desk.give())
    desk.look_back()

    child = spawn(finish)
    arrived("result arrived:", child.join())
    arrived("and again:", child.join())

    for place in ["depot-0", "depot-1"]:
        travel(place)
        rebind("inventory").delete("sign")
