"""An agent can hop from inside any callback of the standard library, and takes the library's state along."""

import contextlib
import csv
import logging
import random
import re
from datetime import datetime
from enum import Enum

from waypoint import here, spawn, travel

DEPOT = re.compile(r"<(\w)>")
log = logging.getLogger("audit")


class Mode(Enum):
    SEA = "depot-1"


class Travelling(logging.Handler):
    def emit(self, record):
        travel("depot-0")
        print(record.getMessage(), "logged at", here())


def visit(match):
    travel(f"depot-{match[1]}")
    return here().upper()


def lines():
    yield 'x,"one'
    travel("depot-3")
    yield 'two"'


@contextlib.contextmanager
def at(place):
    travel(place)
    yield here()


def main():
    random.seed(1)
    first = random.random()
    print(DEPOT.sub(visit, "via <1> and <2>"), here())
    log.addHandler(Travelling())
    log.warning("left %s", here())
    print(next(csv.reader(lines())), here())
    with at(Mode.SEA.value) as place:
        print(place, first, random.random(), spawn(Mode, "depot-1").join() is Mode.SEA)
    print(datetime.strptime("2024-02-29", "%Y-%m-%d").date())
