#!/usr/bin/env python3
"""Prints a random program about dates and times, and about subclasses of them and of `Decimal`."""

import random
import sys

HEAD = """
import copy, pickle
from datetime import *
from decimal import Decimal, getcontext

def show(operation):
    try:
        print(repr(operation()))
    except Exception as error:
        print(type(error).__name__, error if isinstance(error, ValueError) else len(error.args))

def meddling(base):
    "A subclass whose own attributes and operators must not change what its other methods give."
    def __init__(self, *args, **keywords):
        self._year = self._days = self._int = self._exp = "mine"
    own = {name: lambda self, *others: "overridden" for name in ("__str__", "__add__", "__neg__", "__mul__")}
    return type("My" + base.__name__, (base,), {"__init__": __init__, **own})

MyDate, MyDatetime, MyDelta, MyDecimal = map(meddling, (date, datetime, timedelta, Decimal))
"""
TEXTS = ["2026-01-05", "20260105", "2026-W02-1", "2026W021", "2026-W53", "2026-02-30"]
TIMES = ["10", "10:30", "1030", "10:30:59", "103059", "10:30:59.123", "10:30:59,1234567", "24:00"]
OFFSETS = ["", "", "Z", "+01:00", " +01:00", "-0530", "+01", "+00:00:00.5", "+25:00"]


def expression(rng):
    pick = rng.choice

    def spoil(text):
        at = rng.randrange(len(text))
        return text if rng.random() < 0.6 else text[:at] + pick(["", " ", ":", "-", ".", "0", "T", "é"]) + text[at + pick([0, 1]):]

    def amount():
        return pick([rng.randrange(-9, 99), rng.randrange(10**6), round(rng.uniform(-9999, 9999), pick([1, 3])), pick([0.5, 1.5, -2.5])])

    def delta():
        units = rng.sample("days seconds microseconds milliseconds minutes hours weeks".split(), rng.randrange(1, 4))
        return f"{pick(['timedelta', 'timedelta', 'MyDelta'])}({', '.join(f'{unit}={amount()}' for unit in units)})"

    def day():
        return f"{pick([2024, 2025, 2026])}, {rng.randrange(1, 13)}, {rng.randrange(1, 30)}"

    def moment():
        zone = pick(["None", "None", "timezone.utc", "timezone(timedelta(hours=2))"])
        return pick([f"{pick(['date', 'MyDate'])}({day()})", f"{pick(['datetime', 'MyDatetime'])}({day()}, {rng.randrange(24)}, tzinfo={zone})"])

    def money():
        return f"{pick(['Decimal', 'MyDecimal', 'MyDecimal'])}('{pick(['1.005', '-7', '0', '1E+40', '123456.789', 'Infinity'])}')"

    odd = pick(["None", "0", "13", "31", "61", "-1", "1.0", "'1'", "True", "10000", "2**40", "Decimal(1)"])
    clock = pick(TIMES) + pick(OFFSETS)
    return pick([
        f"datetime.fromisoformat({spoil(pick(TEXTS) + pick('T ') + clock)!r})", f"time.fromisoformat({spoil(clock)!r})",
        f"date.fromisoformat({spoil(pick(TEXTS))!r})", delta(), f"abs({delta()})", f"{delta()} - {delta()}",
        f"{moment()} {pick(['-', '-', '<', '==', '!='])} {moment()}", f"{moment()} {pick('+-')} {delta()}",
        f"{moment()}.replace({pick(['year', 'month', 'day', 'hour', 'fold'])}={odd})", f"datetime({day()}, {odd})", f"date(2026, 2, {odd})",
        f"datetime.fromtimestamp({pick([odd, amount()])}, timezone.utc)", f"vars({moment()})",
        f"datetime.strptime('{pick([2025, 2026])}-W{pick([1, 52, 53])}-{rng.randrange(1, 8)}', '%G-W%V-%u')",
        f"{money()} {pick(['-', '/', '//', '%', '<', '!='])} {money()}", f"{pick(['float', 'int', 'abs', 'round', 'copy.deepcopy', 'hash', 'vars'])}({money()})",
        f"getcontext().{pick(['add', 'multiply', 'max'])}({money()}, {money()})", f"{money()}.{pick(['fma(2, 1)', 'normalize()', 'to_eng_string()', 'sqrt()'])}",
        f"format({money()}, {pick(['', '.2f', '*>08.2f', '>08', '08.1f'])!r})",
    ])


if __name__ == "__main__":
    rng = random.Random(int(sys.argv[1]))
    print(HEAD, *[f"show(lambda: {expression(rng)})" for _ in range(200)], sep="\n")
