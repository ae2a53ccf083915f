"""Gives each of its calls a deadline, and cancels a child that would never end."""

from collections.abc import Callable

from waypoint import (
    AgentFailed,
    Cancelled,
    Handle,
    InDoubt,
    me,
    random,
    rebind,
    receive,
    resource,
    send,
    sleep,
    spawn,
    travel,
)

db = rebind("db")


def within(label: str, call: Callable[[str, float], object]) -> list[object]:
    try:
        return [label, call(label, 4 * random() ** 3)]
    except InDoubt:
        return [label, "in doubt"]
    except TimeoutError:
        return [label, "timeout"]


def block(label: str, deadline: float) -> int:
    with db.transaction(deadline=deadline):
        return db.execute(label)


def linger(parent: Handle[object], route: list[str]) -> None:
    grandchild = spawn(receive)
    try:
        while True:
            travel(route[int(random() * len(route))])
            receive() if random() < 0.3 else sleep(10**6 if random() < 0.5 else 0.1)
    except Cancelled:
        travel(route[0])
        send(parent, grandchild)
        raise


def give_up_on_a_child(route: list[str]) -> None:
    child = spawn(linger, me(), route)
    try:
        raise AssertionError(child.join(timeout=random()))
    except TimeoutError:
        child.cancel()
    try:
        raise AssertionError(child.join())
    except AgentFailed:
        grandchild = receive(0)
    send(grandchild, "alive")
    assert grandchild.join(timeout=10**6) == "alive"


def main(id: str, route: list[str]) -> list[object]:
    carrier, keyed = (resource(it, at=min(route)) for it in ("carrier", "keyed carrier"))
    calls = {
        "post": lambda label, seconds: carrier.post(label, deadline=seconds).text,
        "keyed": lambda label, seconds: keyed.post(label, deadline=seconds).text,
        "get": lambda label, seconds: carrier.get(label, deadline=seconds).text,
        "alone": lambda label, seconds: db.execute(label, deadline=seconds),
        "block": block,
    }
    answers: list[object] = []
    for number, place in enumerate(route):
        travel(place)
        answers += [within(f"{id}/{number}/{kind}", call) for kind, call in calls.items()]
    give_up_on_a_child(route)
    return answers
