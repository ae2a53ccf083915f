"""Small agents whose answers docs/language.md fixes. Their rows begin with `riddle/NAME/`."""

import contextvars
import dataclasses
import datetime
import enum
from decimal import Decimal

from waypoint import (
    Deadlock,
    Refused,
    agent,
    go,
    here,
    me,
    now,
    rebind,
    receive,
    ref,
    send,
    spawn,
    travel,
)

board, money = rebind("manifests"), rebind("manifests", decimals=True)
RATE = contextvars.ContextVar("rate", default=1)


def attempt(work, *args):
    try:
        return work(*args)
    except (Deadlock, OSError) as error:
        return type(error).__name__


def refusals(_prefix, route):
    travel(route[0])
    cargo = bytes(17 << 20)
    refusal, stayed = go(route[1]), here() == route[0]
    try:
        travel(route[1])
    except Refused as error:
        return [refusal.reason, stayed, error.reason, error.permanent, len(cargo) >> 20]


def lending(_prefix, route):
    def inner():
        travel(route[1])
        RATE.set(2)
        return "back"

    travel(route[0])
    return [agent(inner).join(), RATE.get(), here() == route[0]]


class Colour(enum.Enum):
    RED = "red"


@dataclasses.dataclass
class Line:
    price: Decimal
    day: datetime.date
    colour: Colour


def values(_prefix, route):
    line = Line(Decimal(10**30 + 1), datetime.date(2024, 2, 29), Colour.RED)
    travel(route[0])
    return line


def timeouts(_prefix, route):
    """A message that was sent before a join has returned is in the mailbox, wherever the receiver is."""

    def write(parent):
        travel(route[0])
        send(parent, "sent")

    spawn(write, me()).join()
    travel(route[1])
    heard, before = attempt(receive, 0), now()
    return [heard, attempt(receive, 0.2), now() - before > 0.199]


class Desk:
    def ask(self, desk, place):
        travel(place)
        return attempt(desk.ask, desk, place)


def deadlocks(_prefix, route):
    desk = ref(Desk())
    travel(route[0])
    return [attempt(me().join), desk.ask(desk, route[1])]


def orphans(_prefix, route):
    def stumble():
        travel(route[0])
        return route.__sizeof__

    spawn(stumble)
    travel(route[1])
    return receive()


def sandbox(_prefix, route):
    travel(route[0])
    with open("/etc/hostname") as file:
        return file.read()


def loops(prefix, route):
    """A loop stays with its table, and sees a write ahead of it."""
    travel(route[0])
    for key in "abcd":
        board.put(prefix + key, 1)
    seen = []
    for key, count in board.items(prefix):
        seen.append([key[-1], count])
        if key.endswith("a"):
            board.put(prefix + "c", 2)
            board.delete(prefix + "b")
        travel(route[1])
    return seen


def sums(prefix, route):
    travel(route[0])
    money.put(prefix, Decimal("12345678901234567.89"))
    travel(route[1])
    travel(route[0])
    board.add(prefix, 1)
    return str(money.get(prefix))


RIDDLES = [refusals, lending, values, timeouts, deadlocks, orphans, sandbox, loops, sums]


def main(name, kind, route):
    return {riddle.__name__: riddle for riddle in RIDDLES}[kind](f"riddle/{name}/", route)
