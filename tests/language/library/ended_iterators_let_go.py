"""An iterator of `itertools` that has ended no longer holds its source."""

import weakref
from itertools import chain, cycle, islice, pairwise


class Row:
    pass


for make in (lambda rows: islice(rows, 1), lambda rows: islice(rows, 0), lambda rows: islice(rows, 1, 9, 2), lambda rows: islice(rows, 9, 9),
             lambda rows: islice(enumerate(rows), 1), lambda rows: islice(islice(rows, 2), 1), lambda rows: islice(map(id, rows), 1),
             lambda rows: islice(chain(rows), 1), lambda rows: islice(cycle(rows), 4), pairwise, lambda rows: pairwise(it for it in rows),
             chain):
    rows = [Row(), Row(), Row()]
    watched = [weakref.ref(row) for row in rows]
    ended = make(rows)
    del rows
    print(len(list(ended)), [it() is None for it in watched], list(ended), next(ended, "end"))


def opened():
    try:
        yield
    finally:
        print("closed")


sources = [opened()]
next(sources[0])
ended = islice(sources, 0)
del sources
print("held")
print(list(ended))

shared = iter([1, 2, 3, 4])
first = islice(shared, 1)
outer = islice(first, 5)
print(list(first), list(outer), list(first), list(shared))
