#!/usr/bin/env python3
"""Prints a random program that drops generators and the objects of weak references, in every way that it knows.

It makes no cycles, so CPython frees each object as soon as nothing holds it.
"""

import random
import sys

HEAD = """
import contextlib, heapq, itertools, weakref

def rows(name, count=4):
    try:
        yield from range(count)
    finally:
        print("closed", name)

@contextlib.contextmanager
def block(name):
    try:
        yield
    finally:
        print("left", name)

def guarded(name):
    with block(name):
        for row in range(4):
            yield row

def passed_on(source):
    for row in source:
        yield row

def wrapped(name, source):
    try:
        for row in source:
            yield row
    finally:
        print("closed outer", name)

def nested(name):
    for row in rows(name):
        yield row

def first(source):
    return next(iter(source), None)

def started(source):
    next(source, None)
    return source

def fails(source):
    next(source, None)
    raise KeyError

def find(source):
    for row in source:
        if row:
            return row

class Box:
    def __init__(self, name=None):
        self.name, self.held = name, None

class Table:
    def __init__(self, name):
        self.name = name
    def __iter__(self):
        with block(self.name):
            yield from range(4)

def name_of(box):
    return box and box.name
"""
PLACES = ["a", "b", "box.held", "items[0]", "items[1]", "table['k']", "kept", "cell"]


def source(rng, name, depth=2):
    if depth == 0 or rng.random() < 0.4:
        return rng.choice(["rows(%r)", "rows(%r)", "guarded(%r)", "nested(%r)", "iter(Table(%r))"]) % name
    form = rng.choice(["passed_on(%s)", f"wrapped({name!r}, %s)", "(row for row in %s)", "map(bool, %s)", "filter(None, %s)",
                       "itertools.islice(%s, 2)", "map(max, %s, [1, 2])", "map(sum, zip(%s, [1, 2]))", "map(sum, enumerate(%s))",
                       "itertools.chain([1], %s)", "itertools.takewhile(lambda row: row < 2, %s)", "heapq.merge(%s, [1])"])
    return form % source(rng, name + "'", depth - 1)


def statement(rng, name):
    new, place, other = source(rng, name), rng.choice(PLACES), rng.choice(PLACES)
    return rng.choice([
        f"{place} = started({new})", f"{place} = started({new})", f"{place} = [started({new})]", f"{place} = None", f"{place} = {other}",
        f"print(first({new}))", f"print(find({new}))", f"print(next({new}))", f"print(list({new}))", f"print(1 in {new})",
        f"print(any({new}))", f"started({new})", f"fails({new})", f"x, y = {new}", f"[1 // (1 - row) for row in {new}]",
        f"print(sum(1 // (1 - row) for row in {new}))", f"list(map(lambda row: 1 // (1 - row), {new}))", f"print(dict(zip('ab', {new})))",
        f"for row in {new}:\n    if row: break", f"for row in {new}:\n    1 // (1 - row)", f"for row in {new}:\n    print(row)",
        f"for row in Table({name!r}):\n    break", "box = Box()", "items = [None, None]", "table = {'k': None}", "items.reverse()",
        "items[:] = None, None", "table.update(k=None)", "del a\na = None",
        f"{place} = Box({name!r})\nweak.append(weakref.ref({place}))", f"{place} = Box({name!r})\nmembers.add({place})",
        f"{place} = cache[{name!r}] = Box({name!r})", f"{place} = Box({name!r})\nnotes[{place}] = 1",
        "print([name_of(each()) for each in weak])", "print(len(members), len(cache), len(notes))",
        "print(sorted(map(name_of, members)), list(cache), list(map(name_of, notes)))",
    ])


def main():
    rng = random.Random(int(sys.argv[1]))
    print(HEAD)
    for number in range(3):
        print(f"def run{number}():\n    global kept\n    a = b = kept = cell = None\n    box, items, table = Box(), [None, None], {{'k': None}}")
        print("    weak, members, cache, notes = [], weakref.WeakSet(), weakref.WeakValueDictionary(), weakref.WeakKeyDictionary()")
        print("    read = lambda: cell")
        for line in range(25):
            body = statement(rng, f"{number}.{line}").replace("\n", "\n        ")
            print(f"    try:\n        {body}\n    except (ArithmeticError, KeyError, ValueError, StopIteration):\n        print('caught')\n    print({line})")
        print(f"    kept = cell = None\nrun{number}()\nprint('returned')")


if __name__ == "__main__":
    main()
