#!/usr/bin/env python3
"""Prints a random program that changes sets of numbers in every way, and shows their order each time."""

import random
import sys

HEADER = """\
class K:
    def __init__(self, n): self.n = n
    def __hash__(self): return hash(self.n)
    def __eq__(self, other): return self.n == getattr(other, "n", other)
    def __repr__(self): return f"K({self.n})"
a, b, c = set(), set(), set()"""
METHODS = ["union", "intersection", "difference", "symmetric_difference"]
UPDATES = ["update", "intersection_update", "difference_update", "symmetric_difference_update"]


def program(rng):
    span = rng.choice([12, 60, 400])
    forms = rng.choice([["{}"], ["{}"], ["{}", "{}.5", "({}, 1)"], ["{} * 64"], ["{}", "K({})"]])
    # CPython shares equal constant sets within a file, so each display gets a member of its own.
    serials = iter(range(1000, 10**6))

    def member():
        return rng.choice(forms).format(rng.randrange(-3, span))

    def members():
        return ", ".join(member() for _ in range(rng.choice([1, 2, 3, 5, 8, 25])))

    def name():
        return rng.choice("abc")

    def iterable():
        listed = f"[{members()}]"
        return rng.choice([name(), name(), f"frozenset({name()})", listed, f"iter({listed})", f"dict.fromkeys({listed})"])

    def call(methods):
        method = rng.choice(methods)
        return f"{method}({', '.join(iterable() for _ in range(1 if 'sym' in method else rng.choice([1, 1, 2])))})"

    statements = [
        lambda: f"a.add({member()})",
        lambda: f"a.discard({member()})",
        lambda: "print(a and a.pop())",
        lambda: "a, b, c = b, c, a",
        lambda: rng.choice(["a.clear()", "a = b.copy()", f"a = set({iterable()})"]),
        lambda: f"a = {{{members()}, {next(serials)}}}",
        lambda: f"a = {{{member()}, *{iterable()}, {member()}}}",
        lambda: f"print([it for it in {{{members()}, {next(serials)}}}])",
        lambda: f"a = {name()} {rng.choice('|&-^')} {name()}",
        lambda: f"a {rng.choice('|&-^')}= {name()}",
        lambda: f"a = {name()}.{call(METHODS)}",
        lambda: f"print(frozenset({name()}).{call(METHODS)})",
        lambda: f"a.{call(UPDATES)}",
        lambda: f"a = dict.fromkeys([{members()}]).keys() {rng.choice('|&-^')} {name()}",
    ]
    return "\n".join([HEADER] + [f"{rng.choice(statements)()}; print(a)" for _ in range(300)])


if __name__ == "__main__":
    print(program(random.Random(int(sys.argv[1]))))
