import itertools


def rows(name):
    try:
        yield 1
        yield 2
    finally:
        print("closed", name)


def passed_on(source):
    for row in source:
        yield row


def reading(name):
    for row in rows(name):
        yield row


def held():
    kept = reading("kept")
    for _ in kept:
        break
    for _ in zip(kept, rows("zipped")):
        break
    other = reading("other")
    for _ in passed_on(other):
        break
    print(list(other), list(kept))


def let_go():
    print(1 in rows("in"), 1 not in (row for row in rows("not in")))
    print(next(iter(itertools.islice(reading("sliced"), 5))))
    source = alias = rows("deleted")
    next(source)
    del source
    print("still held")
    del alias
    print("gone")


held()
let_go()
