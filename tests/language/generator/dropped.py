import contextlib
import itertools


def rows(name):
    try:
        yield 1
        yield 2
        yield 3
    finally:
        print("closed", name)


def managed(name):
    with contextlib.closing(rows(name)) as inner:
        yield from inner


def outer(name):
    try:
        for row in rows(name):
            yield row
    except GeneratorExit:
        print("exit", name)
        raise


class Table:
    def __iter__(self):
        yield from rows("table")


def wrapped():
    return rows("wrapped")


def loops():
    for source in rows, managed, outer:
        for _ in source("break"):
            break
        print("after")
    for _ in Table():
        break
    for _ in enumerate(row for row in wrapped()):
        break
    try:
        for _ in rows("raise"):
            raise KeyError
    except KeyError:
        print("caught")
    try:
        for _, _ in rows("target"):
            pass
    except TypeError:
        print("caught")
    for pair in zip("a", rows("zip")):
        print(pair)
    for row in itertools.islice(rows("islice"), 1):
        print(row)
    print([row for row, _ in zip(rows("comprehension"), "ab")])
    try:
        for first in rows("first"):
            for second in rows("second"):
                return first + second
    finally:
        print("finally")


def still_held():
    kept = rows("kept")
    for _ in kept:
        break
    for _ in (lambda: kept)():
        break
    print(next(kept))
    return "returned"


def handed_out():
    source = rows("handed out")
    next(source)
    return source


def calls():
    print(next(rows("next")), next(iter(Table()), None))
    print(any(row == 2 for row in rows("any")), all(row < 2 for row in rows("all")))
    print(list(itertools.islice(rows("list"), 2)), dict(zip("a", rows("dict"))))
    print(list(handed_out()))


def sent_to():
    source = rows("sent to")
    source.send(None)


def sliced():
    source = rows("sliced")
    print(list(itertools.islice(source, 1)))


def stubborn():
    try:
        yield
    finally:
        raise ValueError


print(loops())
print(still_held())
calls()
sent_to()
sliced()
for _ in stubborn():
    break
print("done")
