"""Numbered messages and calls between agents that never stop moving.

Each pair has a sender, a receiver, a server that moves with every call, and a third agent to whom
the sender passes its handles half way. `main` returns all that was heard, for the test to judge.
"""

from waypoint import here, places, receive, ref, send, spawn, travel

THIRD_HOPS = 5


def hop(stride):
    names = places()
    travel(names[(names.index(here()) + 1 + stride % (len(names) - 1)) % len(names)])


class Recorder:
    def __init__(self):
        self.heard = {"sender": [], "third": []}

    def record(self, name, number):
        hop(number)
        self.heard[name].append(number)
        return number

    def report(self):
        return self.heard


def speak(name, number, receiver, recorder):
    hop(number // 2)
    send(receiver, (name, number))
    assert recorder.record(name, number) == number


def third():
    receiver, recorder = receive()
    for number in range(1, THIRD_HOPS + 1):
        speak("third", number, receiver, recorder)


def listen(count):
    heard = {"sender": [], "third": []}
    for turn in range(count):
        hop(turn // 3)
        name, number = receive()
        heard[name].append(number)
    return heard


def pair(stride, hops):
    hop(stride)
    receiver, recorder = spawn(listen, hops + THIRD_HOPS), ref(Recorder())
    heir = spawn(third)
    for number in range(1, hops + 1):
        speak("sender", number, receiver, recorder)
        if number == (hops + 1) // 2:
            send(heir, (receiver, recorder))
    heir.join()
    return {"messages": receiver.join(), "calls": recorder.report()}


def main(pairs, hops):
    handles = [spawn(pair, number, hops) for number in range(pairs)]
    return [handle.join() for handle in handles]
