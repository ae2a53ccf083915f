"""Agents that would go on for ever, or fill a place, if nothing stopped them."""

from waypoint import Deadlock, me, places, ref, send, sleep, spawn, travel


def idle():
    travel(places()[1])
    sleep(1e9)


def deaf(parent):
    travel(places()[1])
    parent.join()


def deaf_receiver():
    receiver = spawn(deaf, me())
    for number in range(150):
        travel(places()[number % 3])
        send(receiver, number)


class Relay:
    def ask(self, chain):
        travel(places()[len(chain) % 3])
        return chain[0].ask(chain[1:]) if chain else "answered"


def call_cycle():
    first, second, third = ref(Relay()), ref(Relay()), ref(Relay())
    try:
        first.ask([second, third, first])
    except Deadlock:
        return ["deadlock", first.ask([second, third])]


def spawn_loop():
    while True:
        spawn(idle)


def slow_spawn_loop():
    while True:
        spawn(idle)
        sleep(0)


def main(name):
    runaways = [deaf_receiver, call_cycle, spawn_loop, slow_spawn_loop]
    return {each.__name__: each for each in runaways}[name]()
