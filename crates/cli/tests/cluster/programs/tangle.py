"""Leaves all that it can behind: servers that refer to each other, and messages nobody reads."""

from waypoint import me, places, receive, ref, send, sleep, spawn, travel

from gates import stock


class Knot:
    def tie(self, other, place):
        self.other = other
        self.ballast = bytes(2000)
        travel(place)


def deaf(knot):
    travel(places()[-1])
    sleep(1e9)


def main(ending):
    first, second = ref(Knot()), ref(Knot())
    first.tie(second, places()[1])
    second.tie(first, places()[2])
    send(me(), (me(), first))
    if ending == "done":
        return
    send(spawn(deaf, first), second)
    spawn(receive)
    sleep(0.05)
    if ending == "failed":
        raise ValueError(ending)
    stock.add("at the end", 1)
    sleep(1e9)
