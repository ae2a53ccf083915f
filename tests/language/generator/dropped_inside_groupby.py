"""A generator is closed when the `groupby` that reads it, and the last group of that, are dropped."""

from itertools import groupby


def rows():
    try:
        yield from "aabbc"
    finally:
        print("closed")


for key, group in groupby(rows()):
    break
print(key, next(group))
del group
print("dropped")
print(next(len(list(group)) for _, group in groupby(rows())))
groups = groupby("aba")
first, _, third = [next(groups)[1] for _ in range(3)]
print(list(first), list(third))
